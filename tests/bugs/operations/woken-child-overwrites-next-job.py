#!/usr/bin/env python3
# Bug A109.
"""A paused machine that wakes after it was replaced has no effect (P5, P22, P11). Its rank's child has an output open. The job
is cancelled, and run again to its end. All settings are the defaults. --control kills that machine instead of waking it.
With "detached" the job has no launcher by then, and the child inherits the file. With "archive" the job has one."""
import os
import signal
import sys
import time

from desk import CONTROL, PRELUDE, Missed, main

SOURCE = PRELUDE + r'''
static void model(char **argv) {
    if (!rank && !fork()) {
        int file = open("series", O_WRONLY | O_CREAT | O_TRUNC, 0644);
        for (int day = 1; day <= 8; day++) dprintf(file, "%s%d\n", argv[1], day), usleep(500000);
        _exit(0);
    }
    wait(NULL);
}
'''
if "detached" in sys.argv:
    OPEN = 'open("series", O_WRONLY | O_CREAT | O_TRUNC, 0644);'
    SOURCE = SOURCE.replace(f"int file = {OPEN}", "").replace("if (!rank && !fork", f"int file = rank ? -1 : {OPEN} if (!rank && !fork")


def scenario(desk):
    pool, series, model = desk.found(4), desk.work / "series", desk.build("model", SOURCE)
    archive = ("--archive", desk.root / "archive") if "archive" in sys.argv else ()
    job = desk.start("run", pool, "-n", 2, *archive, model, "old")
    job.until("the child", lambda: series.exists() and "3" in series.read_text())
    machine = max(desk.agents.values(), key=lambda agent: len(desk.family([agent])))
    desk.signal_all([machine], signal.SIGSTOP)
    if "detached" in sys.argv:
        job.stop(signal.SIGKILL)
    desk.ask("cancel", pool, 1)
    if job.wait() is None or desk.start("run", pool, "-n", 2, model, "new").wait() != 0:
        raise Missed(desk.launchers[-1].said())
    if not CONTROL:  # Woken together, the child races its agent, and wins about half of the time.
        for pid in desk.family([machine])[1:]:
            os.kill(pid, signal.SIGCONT)
        time.sleep(0.05)
    desk.signal_all([machine], signal.SIGKILL if CONTROL else signal.SIGCONT)
    time.sleep(3)
    days = series.read_text().split()
    return days == [f"new{it}" for it in range(1, 9)], f"the jobs ended with {job.code()} and 0, and the file has {' '.join(days)}"


main(scenario)
