#!/usr/bin/env python3
# Bug M2.
"""No fault. After MPI_Win_start, a fetch with MPI_NO_OP overtakes the same origin's accumulate."""
import sys

sys.dont_write_bytecode = True
from harness import *


def test():
    program, seen = build("start-epoch-order.c"), {}
    for machines in (1, 4):
        job, code = run("-n", 4, "--machines", machines, program, seconds=50)
        if code != 0 or not job.last_line().startswith("wrong="):
            cannot(f"exit code {code}: {job.last_error()}")
        seen[machines] = job.last_line()
    if any(not line.startswith("wrong=0 ") for line in seen.values()):
        bug(f"reads missed the rank's own accumulate; by number of machines: {seen}")
    holds("every read included the rank's own accumulate")


main(test)
