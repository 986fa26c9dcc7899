#!/usr/bin/env python3
# Bug B169.
"""A lock with MPI_MODE_NOCHECK keeps nobody out on other MPIs, and OpenCoarrays' events count on that."""
import sys

sys.dont_write_bytecode = True
from harness import bug, build, holds, main, run


def test():
    job, code = run("-n", 2, build("unchecked-lock.c"), *(["shared"] if "--control" in sys.argv else []), seconds=20)
    if (code, job.read("stdout")) != (0, "right\n" * 2):
        bug("the job hangs" if code is None else f"it ends with {code}: {job.last_error()}")
    holds("the event arrived")


main(test)
