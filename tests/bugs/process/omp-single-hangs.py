#!/usr/bin/env python3
# Bug M20.
"""A `single` that another thread takes while the master thread communicates must run, as under MPICH. No fault is injected."""
import sys
sys.dont_write_bytecode = True
from harness import *


def test(folder):
    program = build(folder, "progress_and_tasks.c", "-fopenmp")
    control = stock(fresh(folder, "stock"), "-n", 1, program, seconds=20)
    if control and control.stdout != "sum 5050\n":
        raise CannotRun(f"stock MPICH printed {control.stdout!r}")
    job = Job(fresh(folder, "run"), "-n", 1, program)
    job.wait(15)
    return job.wait(0) == 0 and job.stdout == "sum 5050\n", f"within 15 s: exit code {job.wait(0)}, stdout {job.stdout!r}"


main(test)
