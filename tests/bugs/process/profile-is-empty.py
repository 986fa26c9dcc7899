#!/usr/bin/env python3
# Bug E11.
"""The gmon.out of a program that is built with -pg must have more than its header."""
import sys

sys.dont_write_bytecode = True
from harness import *


def test(folder):
    job = Job(fresh(folder, "run"), "-n", 1, build(folder, "reports_by_name.c", "-pg"), "true")
    code, size = job.wait(), (job.cwd / "gmon.out").stat().st_size
    return code == 0 and size > 20, f"exit code {code}, and gmon.out has {size} bytes"


main(test)
