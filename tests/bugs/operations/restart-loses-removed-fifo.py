#!/usr/bin/env python3
# Bug A22.
"""A job removes a FIFO after the set. `restart` must put the name back (P45). --control uses a plain file."""
import os

from desk import CONTROL, PRELUDE, Missed, main

SOURCE = PRELUDE + r'''
static void model(char **argv) { await("begin"); if (!rank) put("removed", !unlink("pipe")); say("done"); await("end"); }
'''


def scenario(desk):
    pool, archive = desk.found(), desk.root / "archive"
    (desk.work / "pipe").touch() if CONTROL else os.mkfifo(desk.work / "pipe")
    job = desk.start("run", pool, "-n", 2, "--checkpoint-every", "1s", "--archive", archive, desk.build("model", SOURCE))
    job.until_archived()
    (desk.work / "begin").touch()
    job.until_printed("done")
    job.stop()
    (desk.work / "end").touch()
    job = desk.start("restart", pool, archive)
    if job.wait(30) is None:
        raise Missed(job.said())
    got = (desk.work / "removed").read_text()
    return job.code() == 0 and got == "1\n", f"code {job.code()}, removed {got!r}; {job.said()}"


main(scenario)
