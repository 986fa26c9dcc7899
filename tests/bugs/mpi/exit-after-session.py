#!/usr/bin/env python3
# Bug B6.
"""A rank that exits before MPI_Finalize must end the job, also if it once closed a session."""
import sys

sys.dont_write_bytecode = True
from harness import bug, build, holds, main, run


def test():
    _, code = run("-n", 3, build("exit-after-session.c"))
    (holds if code == 3 else bug)(f"the job's code is {code}")


main(test)
