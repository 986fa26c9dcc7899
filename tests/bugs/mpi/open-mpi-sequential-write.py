#!/usr/bin/env python3
# Bug C25.
"""A program for Open MPI that opens with MPI_MODE_SEQUENTIAL and writes at an offset gets an empty file, and code 0."""
import os
import sys

sys.dont_write_bytecode = True
from harness import OPEN_MPI, bug, build, cannot, holds, main, run


def test():
    os.environ["OMPI_CC"] = "gcc"
    program = build("sequential-write.c", OPEN_MPI)
    job, code = run("-n", 2, program)
    if (code, job.read("result")) != (0, "abcd"):
        cannot(f"the file is wrong without that mode too: {job.last_error()}")
    job, code = run("-n", 2, program, "sequential")
    if (code, job.read("result")) != (0, "abcd"):
        bug(f"the code is {code} and the file has {job.read('result')!r}, where Open MPI writes 'abcd'")
    holds("the writes are made")


main(test)
