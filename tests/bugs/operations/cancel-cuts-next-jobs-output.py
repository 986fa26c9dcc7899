#!/usr/bin/env python3
# Bug A200.
"""A job that ends with code 0 has its whole output (P1, P109). A machine crashes while a rank's child has an output open, and that job
halts. The user runs it again, and cancels the halted one meanwhile. --control cancels it first.
With "local" the second run does not use the pool."""
import sys

from desk import CONTROL, PRELUDE, Missed, main

SOURCE = PRELUDE + r'''
static void model(char **argv) {
    char *tool = "echo run >> runs; exec > series; echo day 1; until test -e end; do sleep 0.1; done; echo day 2";
    if (!rank && !fork()) execl("/bin/sh", "sh", "-c", tool, NULL);
    wait(NULL);
    MPI_Barrier(MPI_COMM_WORLD);
}
'''


def scenario(desk):
    pool, series, model = desk.found(4), desk.work / "series", desk.build("model", SOURCE)
    job = desk.start("run", pool, "-n", 2, model)
    job.until("the child", lambda: series.exists() and series.read_text())
    desk.crash(max(desk.agents, key=lambda name: len(desk.family([desk.agents[name]]))))
    if job.wait() != 69:
        raise Missed(f"the job has not halted: {job.said()}")
    if CONTROL:
        desk.ask("cancel", pool, 1)
    before = series.stat().st_mtime_ns
    job = desk.start("run", *([] if "local" in sys.argv else [pool]), "-n", 2, model)
    job.until("the new child", lambda: series.stat().st_mtime_ns != before and series.read_text())
    said = "" if CONTROL else desk.ask("cancel", pool, 1).stderr
    (desk.work / "end").touch()
    if job.wait() != 0:
        raise Missed(f"code {job.code()}: {job.said()}")
    return series.read_text() == "day 1\nday 2\n", f"code 0, and the series has {series.read_text()!r}; cancel said {said!r}"


main(scenario)
