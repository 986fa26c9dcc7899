#!/usr/bin/env python3
# Bug B172.
"""A program built for Open MPI may give a collective one buffer twice, and reduce `MPI_BYTE` as a number, as it may there."""
import sys

sys.dont_write_bytecode = True
from harness import OPEN_MPI, bug, build, holds, main, run


def test():
    job, code = run("-n", 2, build("open-mpi-leniency.c", OPEN_MPI), *(["strict"] if "--control" in sys.argv else []))
    if (code, job.read("stdout")) != (0, "right\n" * 2):
        bug(f"it ends with {code}: {job.last_error()}")
    holds("every rank had the right result")


main(test)
