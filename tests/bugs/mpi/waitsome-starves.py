#!/usr/bin/env python3
# Bug M16.
"""No fault. MPI_Waitsome and MPI_Testsome never complete a receive while the list also has a fresh send."""
import sys

sys.dont_write_bytecode = True
from harness import *


def test():
    program, starved = build("waitsome-starves.c"), []
    for call in ("waitsome", "testsome"):
        job, code = run("-n", 2, program, call, seconds=55)
        if code != 0 or not job.last_line().startswith(call):
            cannot(f"exit code {code}: {job.last_error()}")
        starved += [job.last_line()] * ("NEVER" in job.last_line())
    if starved:
        bug("; ".join(starved))
    holds("both calls completed the receive")


main(test)
