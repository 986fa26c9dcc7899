#!/usr/bin/env python3
# Bug M5.
"""What is named by the rank on the node must be the rank's own however it is made, and a shared file must stay shared. No fault is injected."""
import sys
sys.dont_write_bytecode = True
from harness import *

OWN = dict.fromkeys(["appended", "unknown", "exclusive", "probed", "folder", "processor", "variable"], 6)
SHARED = {"log": 18, "parts": 18, "turns": 18, "input": 3}


def test(folder):
    program, wrong = build(folder, "node_scratch.c"), []
    for case, right in {**OWN, **SHARED}.items():
        control = stock(fresh(folder, f"{case}-stock"), "-n", 3, program, case, fresh(folder, f"{case}-stock-tmp"))
        if control and control.stdout != f"{right}\n":
            raise CannotRun(f"{case}: stock MPICH printed {control.stdout!r}")
        # A common log makes the same calls as a file of each node's.
        job = Job(fresh(folder, case), *["--tmp", "shared"] * (case in ("log", "turns")), "-n", 3, program, case, scratch := fresh(folder, f"{case}-tmp"))
        # These are also the calls of ranks that share a log, so the job must say that it cannot tell.
        if (job.wait(), job.stdout) != (int(case == "appended"), f"{right}\n") or case == "folder" and os.listdir(scratch):
            wrong.append(f"{case}: exit code {job.wait(0)} and {job.stdout.strip()} for {right}")
    return not wrong, "; ".join(wrong) or "each rank read what it should"


main(test)
