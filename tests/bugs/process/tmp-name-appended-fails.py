#!/usr/bin/env python3
# Bug M47. Expected to fail.
"""A job must succeed whose ranks append to files that are named by the rank on the node, or to one with a 0 in its name."""
import sys
sys.dont_write_bytecode = True
from harness import *


def test(folder):
    program = build(folder, "node_scratch.c")
    own = Job(fresh(folder, "own"), "-n", 3, program, "appended", fresh(folder, "own-tmp"))
    common = Job(fresh(folder, "common"), "-n", 3, program, "log", fresh(folder, "common-tmp"), "scratch.0")
    found = [(job.wait(), job.stdout.strip()) for job in (own, common)]
    return found == [(0, "6"), (0, "18")], f"the exit codes and sums were {found}, for 6 and 18"


main(test)
