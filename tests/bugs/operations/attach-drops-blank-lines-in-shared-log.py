#!/usr/bin/env python3
# Bug A53.
"""Ranks print blank lines to stdout and to stderr, which go to one log, as by `>> log 2>&1`. The launcher is killed again and again.
After `attach` no line may be lost (P40, P21). --control gives each stream a file of its own.
"""
import signal
import time

from desk import CONTROL, PRELUDE, Missed, main

SOURCE = PRELUDE + r'''
static void model(char **argv) {
    int step = 0;
    for (int ends = 0; !ends; step++) {
        if (!rank) usleep(200000), write(2, "\n", 1), write(1, "\n", 1);
        if (!rank) ends = !access("end", F_OK);
        MPI_Bcast(&ends, 1, MPI_INT, 0, MPI_COMM_WORLD);
    }
    if (!rank) put("steps", step);
}
'''


def scenario(desk):
    pool, log = desk.found(), None if CONTROL else desk.root / "log"
    job, deadline = desk.start("run", pool, "-q", "-n", 4, desk.build("model", SOURCE), log=log), time.time() + 60
    while len(desk.launchers) <= 40 and time.time() < deadline:
        size = job.out.stat().st_size
        job.until("output", lambda job=job, size=size: job.out.stat().st_size > size)
        time.sleep(0.1)
        [cursor] = desk.work.glob(".holdfast-*/stderr.shown")
        before = cursor.read_bytes()
        while cursor.read_bytes() == before and time.time() < deadline:  # It is about to show a line of stderr.
            pass
        job.stop(signal.SIGKILL)
        job = desk.start("attach", pool, "-q", log=log)
    (desk.work / "end").touch()
    if job.wait() != 0:
        raise Missed(f"the job does not end well: {job.said()}")
    files = {path for it in desk.launchers for path in (it.out, it.err)}
    lines, printed = [line for path in files for line in path.read_text().splitlines()], 2 * int((desk.work / "steps").read_text())
    return lines.count("") == printed, f"{lines.count('')} of {printed} lines after {len(desk.launchers) - 1} kills; notices: {set(lines) - {''}}"


main(scenario)
