#!/usr/bin/env python3
# Bug M110.
"""A program may start a thread before it asks for MPI_THREAD_MULTIPLE. No fault is injected."""
import sys
sys.dont_write_bytecode = True
from harness import *


def test(folder):
    job = Job(fresh(folder, "run"), "-n", 2, build(folder, "thread_before_init.c", "-pthread"))
    return job.wait(30) == 0, f"exit code {job.wait(0)}: {job.last_words()}"


main(test)
