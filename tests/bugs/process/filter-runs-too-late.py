#!/usr/bin/env python3
# Bug M24.
"""A command that a rank writes to by popen must find the files as they are when it is given each line."""
import sys
sys.dont_write_bytecode = True
from harness import *


def test(folder):
    job = Job(fresh(folder, "run"), "-n", 1, build(folder, "drives_filter.c"), "sh", 200)
    code, frames = job.wait(), (job.cwd / "frames").read_text().split()
    return (code, frames) == (0, ["0", "1"]), f"exit code {code} and the frames {frames}"


main(test)
