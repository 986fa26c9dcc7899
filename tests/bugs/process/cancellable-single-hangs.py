#!/usr/bin/env python3
# Bug M78. Expected to fail.
"""A `single` that another thread takes while the master thread communicates must run, also with `OMP_CANCELLATION`. No fault is injected."""
import sys
sys.dont_write_bytecode = True
from harness import *

ENV = {"OMP_CANCELLATION": "true"}


def test(folder):
    program = build(folder, "progress_and_tasks.c", "-fopenmp")
    control = stock(fresh(folder, "stock"), "-n", 1, program, seconds=20, env=ENV)
    if control and control.stdout != "sum 5050\n":
        raise CannotRun(f"stock MPICH printed {control.stdout!r}")
    job = Job(fresh(folder, "run"), "-n", 1, program, env=ENV)
    job.wait(15)
    return job.wait(0) == 0 and job.stdout == "sum 5050\n", f"within 15 s: exit code {job.wait(0)}, stdout {job.stdout!r}"


main(test)
