#!/usr/bin/env python3
# Bug W6.
"""Debian's valgrind is a script, and so checked the stand-in at the launcher instead of the program."""
import re
import sys

sys.dont_write_bytecode = True
from harness import bug, build, holds, main, run


def test():
    job, code = run("-n", 2, "valgrind", "--error-exitcode=9", build("watched.c"), seconds=280)
    errors = sorted(re.findall(r"ERROR SUMMARY: (\d+)", job.read("stderr")))
    if (code, errors, job.read("log")) != (9, ["0", "1"], "ran\n" * 2) or "Invalid write of size 1" not in job.read("stderr"):
        print(job.read("stderr"))
        bug(f"one rank of two has an error, and Valgrind finds {errors}; the code is {code}")
    holds("Valgrind finds the one rank's error, and no other")


main(test)
