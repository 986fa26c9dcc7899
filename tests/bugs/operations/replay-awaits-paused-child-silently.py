#!/usr/bin/env python3
# Bug O105. Expected to fail.
"""A job without progress never says `running` (P10, P7). A machine is paused while its rank's child writes, and the rank
replays under another agent of the same computer. --control kills that machine instead."""
import signal

from desk import CONTROL, PRELUDE, main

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


def scenario(desk):
    pool, series, model = desk.found(4), desk.work / "series", desk.build("model", SOURCE)
    job = desk.start("run", pool, "-n", 2, model, "old")
    job.until("the child", lambda: series.exists() and "3" in series.read_text())
    machine = max(desk.agents.values(), key=lambda agent: len(desk.family([agent])))
    desk.signal_all([machine], signal.SIGKILL if CONTROL else signal.SIGSTOP)
    job.wait(40)
    states = [it["state"] for it in desk.status()["jobs"]]
    return job.code() is not None or "running" not in states, f"code {job.code()} after 40 s, state {states}; {job.said(1)}"


main(scenario)
