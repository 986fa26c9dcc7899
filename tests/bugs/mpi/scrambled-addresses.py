#!/usr/bin/env python3
# Bug C11.
"""What `dlsym` leaves in uninitialised variables must be the same in a replay from the start."""
import sys
from pathlib import Path

sys.dont_write_bytecode = True
from harness import Job, bug, build, cannot, holds, main


def test():
    job = Job("-n", 1, "--checkpoint-every", "600s", build("scrambled-addresses.c"))
    job.expect("left")
    job.kill(0)
    Path(job.path("go")).touch()
    if job.finish(60) != 0:
        bug(job.last_error())
    if job.events("restored")[0]["checkpoint"]:
        cannot("the rank had a checkpoint")
    holds("the replay has found the same bytes")


main(test)
