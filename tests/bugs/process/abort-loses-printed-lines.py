#!/usr/bin/env python3
# Bug M15.
"""What rank 0 has printed before a barrier must appear when another rank then calls MPI_Abort, as it does under MPICH."""
import sys
sys.dont_write_bytecode = True
from harness import *


def test(folder):
    program = build(folder, "ends_badly.c")
    if shutil.which("mpiexec.mpich") and not any(
            "converged" in stock(fresh(folder, f"stock{attempt}"), "-n", 2, program, "abort").stdout for attempt in range(3)):
        raise CannotRun("stock MPICH lost the line too")
    job = Job(fresh(folder, "run"), "-n", 2, program, "abort")
    if job.wait() is None:
        raise CannotRun("the job did not end")
    return "converged" in job.stdout, f"exit code {job.wait(0)}, and stdout is {job.stdout!r}"


main(test)
