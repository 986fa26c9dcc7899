#!/usr/bin/env python3
# Bug M631.
"""A child that is forked late in its rank's exit must not take itself for the rank. No fault is injected."""
import sys
sys.dont_write_bytecode = True
from harness import *


def test(folder):
    job = Job(fresh(folder, "run"), "-n", 1, "--machines", 3, build(folder, "forks_at_exit.c"))
    found = job.wait(), job.stdout, "overwritten" in job.stderr
    return found == (0, "0\n", False), f"it gave {found}: {job.last_words()}"


main(test)
