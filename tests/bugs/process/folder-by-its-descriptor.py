#!/usr/bin/env python3
# Bug M72.
"""/proc/self/fd/N/name must lead into the open folder, as on Linux."""
import sys
sys.dont_write_bytecode = True
from harness import *


def test(folder):
    job = Job(fresh(folder, "run"), "-n", 1, build(folder, "loses_name.c"), "folder")
    return (job.wait(), job.stdout) == (0, "[inside] 6\n" * 2), f"exit code {job.wait(0)}, {job.stdout!r}"


main(test)
