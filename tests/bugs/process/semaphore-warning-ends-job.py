#!/usr/bin/env python3
# Bug M8.
"""A rank that has made a private semaphore since its last checkpoint must outlive a loss."""
import sys
sys.dont_write_bytecode = True
from harness import *


def run(folder, name, program, opens):
    (hold := fresh(folder, name) / "hold").touch()
    job = Job(hold.parent, "-n", 2, "--machines", 3, "--checkpoint-every", "600s", program, opens)
    job.until("it holds", lambda: "holding" in job.stdout)
    job.kill_rank(1)
    hold.unlink()
    job.wait(40)
    return job


def test(folder):
    program = build(folder, "opens_semaphore.c", "-pthread")
    if (control := run(folder, "control", program, 0)).wait(0) != 0:
        raise CannotRun(f"the control, without a semaphore, failed: {control.last_words()}")
    job = run(folder, "semaphore", program, 1)
    return job.wait(0) == 0, f"after one lost rank the exit code is {job.wait(0)}: {job.last_words()}"


main(test)
