#!/usr/bin/env -S python3 -B
# Bug Z10.
"""A restored rank's monotonic clock must count the time that it has lost, as the other ranks' clocks have."""
from pathlib import Path

from harness import Job, bug, build, holds, main


def test():
    job = Job("--checkpoint-every", "1h", "-n", 3, build("monotonic-after-loss.c"))
    job.expect("ready", 120)
    job.kill(1)
    Path(job.path("go")).touch()
    if (code := job.finish(120), job.read("stdout").count("right\n")) != (0, 3):
        bug(f"it ends with {code} and prints {job.read('stdout')!r}: {job.last_error()}")
    holds("the restored rank's clock has caught up")


main(test)
