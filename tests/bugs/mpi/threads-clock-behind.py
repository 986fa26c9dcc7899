#!/usr/bin/env -S python3 -B
# Bug B187.
"""A restored rank's monotonic clock must have caught up at its first new reading, also if the rank has a second thread."""
from pathlib import Path

from harness import Job, bug, build, holds, main


def test():
    program = build("threads-clock-behind.c")
    for job in [Job("--checkpoint-every", "1h", "-n", 2, program, *it) for it in ([], ["reads"])]:
        job.expect("ready", 120)
        job.kill(1)
        Path(job.path("go")).touch()
    for job in Job.all:
        if (code := job.finish(120), job.read("stdout").count("right\n")) != (0, 2):
            bug(f"it ends with {code} and prints {job.read('stdout')!r}: {job.last_error()}")
    holds("the clock was never behind")


main(test)
