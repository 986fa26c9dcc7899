#!/usr/bin/env python3
# Bug M560.
"""A program with threads must be able to read a clock on a stack of its own making."""
import sys
sys.dont_write_bytecode = True
from harness import *


def test(folder):
    (fresh(folder, "run") / "enough").touch()
    job = Job(folder / "run", "-n", 1, "--machines", 3, build(folder, "added_readings.c", "-pthread"), "coroutine")
    return job.wait() == 0 and job.stdout.count("time") == 1, f"the exit code is {job.wait(0)}: {job.last_words()}"


main(test)
