#!/usr/bin/env python3
# Bug C26.
"""MPICH takes a driver's prefix in capitals too. Here `UFS:./result` is a path, so nothing is written, and the code is 0."""
import sys

sys.dont_write_bytecode = True
from harness import bug, build, cannot, holds, main, run


def test():
    program = build("prefixed-name.c")
    job, code = run("-n", 1, program, "ufs:./result")
    if (code, job.read("result")) != (0, "abcd"):
        cannot(f"the prefix does not work in small letters either: {job.last_error()}")
    job, code = run("-n", 1, program, "UFS:./result")
    if (code, job.read("result")) != (0, "abcd"):
        bug(f"the code is {code} and the file has {job.read('result')!r}, where MPICH writes 'abcd'")
    holds("the prefix is left out")


main(test)
