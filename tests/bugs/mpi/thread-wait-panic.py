#!/usr/bin/env python3
# Bug M17.
"""No fault. MPI_Win_wait panics if another thread has just put to its own rank."""
import sys

sys.dont_write_bytecode = True
from harness import *


def test():
    job, code = run("-n", 1, build("window-hangs.c"), "self", seconds=30)
    if (code, job.last_line()) != (0, "value 5"):
        panic = [line for line in job.read("stderr").splitlines() if "panicked" in line]
        bug(f"exit code {code}: {(panic or [job.last_error()])[0]}")
    holds("the job ended with the right value")


main(test)
