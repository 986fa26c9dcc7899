#!/usr/bin/env python3
# Bug M3.
"""No fault. A structure of resized members is padded, where the standard, MPICH and Open MPI keep the resized extent."""
import sys

sys.dont_write_bytecode = True
from harness import *


def test():
    job, code = run("-n", 1, build("struct-extent.c"))
    if code != 0:
        cannot(f"exit code {code}: {job.last_error()}")
    if job.last_line() != "extent 9, values 1 2 3 4":
        bug(f"{job.last_line()}; it should be extent 9, values 1 2 3 4")
    holds(job.last_line())


main(test)
