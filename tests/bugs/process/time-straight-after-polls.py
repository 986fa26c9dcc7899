#!/usr/bin/env python3
# Bug R111.
"""A replay that leaves a loop of polls early must be given the same time, also before any other call."""
import sys
sys.dont_write_bytecode = True
from harness import *


def test(folder):
    program = build(folder, "times_after_polls.c", "-pthread")
    job = Job(fresh(folder, "run"), "-n", 2, "--machines", 3, "--checkpoint-every", "600s", program, "at-once")
    job.until("step 60", lambda: "step 60 " in job.stdout)
    job.kill_rank(1)
    code = job.wait(120)
    return code == 0, f"after one lost rank the exit code is {code}: {job.last_words()}"


main(test)
