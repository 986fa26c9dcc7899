#!/usr/bin/env python3
# Bug M2.
"""No fault. A fetching accumulate after MPI_Win_start waits for lower ranks to complete their epochs."""
import sys

sys.dont_write_bytecode = True
from harness import *


def test():
    job, code = run("-n", 3, build("window-hangs.c"), "fetch", seconds=25)
    if (code, job.last_line()) != (0, "value 5"):
        bug("the job did not end in 25 s" if code is None else f"exit code {code}, {job.last_line()!r}")
    holds("the job ended with the right value")


main(test)
