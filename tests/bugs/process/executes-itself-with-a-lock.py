#!/usr/bin/env python3
# Bug M42. Expected to fail.
"""A program may execute itself again before MPI_Init, and keep a lock. No fault is injected."""
import sys
sys.dont_write_bytecode = True
from unusual_calls import *


def test(folder):
    job = Job(fresh(folder, "run"), "-n", 1, build(folder, "keeps_across_exec.c"), "locked")
    job.wait()
    return verdict({"locked": job}, {"locked": "123 600"})


main(test)
