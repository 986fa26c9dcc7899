#!/usr/bin/env -S python3 -B
# Bug Z6.
"""Collectives must fill a receive that the program never waits for, as under MPICH, and a replay must fill it in the same call."""
from pathlib import Path

from harness import Job, bug, build, holds, main


def test():
    job = Job("-n", 12, build("forgotten-receive.c"))
    if not job.until(lambda: "ready" in job.read("stdout"), 120):
        bug(f"the halos never come: {job.last_line()} {job.last_error()}")
    job.kill(3, 8)
    Path(job.path("go")).touch()
    if (code := job.finish(120), job.read("stdout").count("right\n")) != (0, 12):
        bug(f"after a replay it ends with {code}: {job.last_line()} {job.last_error()}")
    holds("every halo came, also in a replay")


main(test)
