#!/usr/bin/env python3
# Bug A16.
"""A rank opens `result` and writes a header, and the rest later. Meanwhile another file takes that name. `attach` must refuse,
and leave that file alone (P77, P11). --control opens a file that is not empty, with "r+"."""
import signal
import time

from desk import CONTROL, PRELUDE, Missed, main

SOURCE = PRELUDE + r'''
static void model(char **argv) {
    FILE *f = rank ? 0 : fopen("result", argv[1] ? "r+" : "w");
    if (f) fputs("#\n", f), fflush(f);
    say("ready"); await("go");
    if (f) fputs("OURS", f), fclose(f);
}
'''


def scenario(desk):
    pool, theirs = desk.found(), "the result of another run\n"
    (desk.work / "result").write_text("old\n")
    job = desk.start("run", pool, "-n", 2, desk.build("model", SOURCE), *(["update"] if CONTROL else []))
    job.until_printed("ready")
    time.sleep(0.5)
    job.stop(signal.SIGTERM)
    desk.deliver("result", theirs, None)
    job = desk.start("attach", pool)
    (desk.work / "go").touch()
    if job.wait(30) is None:
        raise Missed(job.said())
    now = (desk.work / "result").read_text()
    return now == theirs, f"code {job.code()}, the other file has {now!r}; {job.said()}"


main(scenario)
