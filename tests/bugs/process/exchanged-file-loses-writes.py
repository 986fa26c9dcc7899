#!/usr/bin/env python3
# Bug L70.
"""An open file changes names with another, on another file system than the job's directory. Later writes must still reach it."""
import sys
sys.dont_write_bytecode = True
from harness import *


def test(folder):
    program, pool = build(folder, "loses_name.c"), Pool(folder, machines=3, slots=1)
    job = Job(fresh(folder, "run"), "-n", 1, program, "exchanged", pool=pool)
    return (job.wait(), job.stdout) == (0, "[before after] 12\n"), f"exit code {job.wait(0)}, {job.stdout!r}"


main(test)
