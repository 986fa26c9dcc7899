#!/usr/bin/env python3
# Bug M75.
"""A program whose main thread polls MPI until another thread is done must outlive a lost rank."""
import sys
sys.dont_write_bytecode = True
from harness import *


def test(folder):
    job = Job(fresh(folder, "run"), "-n", 2, "--machines", 3, "--checkpoint-every", "60s", build(folder, "polls_until_done.c", "-pthread"))
    job.until("step 100", lambda: "step 100 " in job.stdout)
    job.kill_rank(1)
    return job.wait(30) == 0, f"after one lost rank the exit code is {job.wait(0)}: {job.last_words()}"


main(test)
