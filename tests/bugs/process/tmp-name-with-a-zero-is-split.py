#!/usr/bin/env python3
# Bug M47.
"""Ranks that share a temporary file with a 0 in its path must get the right answer, or an exit code that is not 0. No fault is injected."""
import sys
sys.dont_write_bytecode = True
from harness import *

# The case, the file's name, its folder, and whether the job may fail.
CASES = [("parts", "out_000", "a", False), ("log", "all", "tmp.aXz0", False), ("log", "out_000", "b", True),
         ("elected", "lock.0", "c", True)]


def test(folder):
    program, wrong = build(folder, "node_scratch.c"), []
    for case, name, scratch, may_fail in CASES:
        # That log makes the same calls as a file of each node's.
        job = Job(fresh(folder, f"run-{scratch}"), *["--tmp", "shared"] * (name == "all"), "-n", 3, program, case, fresh(folder, scratch), name)
        is_refused = may_fail and job.wait() == 1 and "the results are wrong" in job.stderr
        if not is_refused and (job.wait(), job.stdout) != (0, "1\n" if case == "elected" else "18\n"):
            wrong.append(f"{case} in {scratch}/{name}: exit code {job.wait(0)} and {job.stdout.strip()}")
    return not wrong, "; ".join(wrong) or "each job was right, or failed and said why"


main(test)
