#!/usr/bin/env python3
# Bug Q302.
"""No fault. If a synchronous send waits 250 ms for each plain message before it, though all of their receives are posted,
this job takes over four minutes."""
import sys

sys.dont_write_bytecode = True
from harness import *


def test():
    program = build("ssend-behind-many.c")
    for machines in (1, 2):
        job, code = run("-n", 3, "--machines", machines, program, "ssend", seconds=100)
        if code != 0:
            bug(f"it ends with {code}: {job.last_error()}")
    holds("the synchronous send ended")


main(test)
