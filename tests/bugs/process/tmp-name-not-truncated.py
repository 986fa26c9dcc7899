#!/usr/bin/env python3
# Bug M5. Expected to fail.
"""A scratch file that each node's first rank makes must be that rank's own, also if it has one name and is not truncated."""
import sys
sys.dont_write_bytecode = True
from harness import *


def test(folder):
    job = Job(fresh(folder, "run"), "-n", 2, build(folder, "one_temporary_name.c"), "appended", fresh(folder, "tmp"))
    return job.wait() == 0 and job.stdout.endswith("total 3\n"), f"exit code {job.wait(0)} and {job.stdout.split()[-1:]} for 3"


main(test)
