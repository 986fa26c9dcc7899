#!/usr/bin/env python3
# Bug M470.
"""On a named pool, an open file that has been removed must have no links. No fault is injected."""
import sys
sys.dont_write_bytecode = True
from harness import *


def test(folder):
    program = build(folder, "removes_lock_file.c")
    job = Job(fresh(folder, "run"), "-n", 3, program, pool=Pool(folder, 3, 1))
    return job.wait() == 0 and job.stdout == "30\n", f"code {job.wait(0)}; the ranks counted to {job.stdout.strip()} of 30"


main(test)
