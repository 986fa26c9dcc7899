#!/usr/bin/env python3
# Bug Q300.
"""No fault. MPI_Ibcast must return before the other ranks have called it. If its pieces wait for a lead of 8 MiB, which grows
once in 15 s, 96 MiB take nearly three minutes."""
import sys

sys.dont_write_bytecode = True
from harness import *


def test():
    program = build("starts.c")
    for how in ("ibcast", "ibcasts"):
        job, code = run("-n", 3, "--machines", 2, "--log-budget", "128M", "--log-disk", "1G", program, how, 96, seconds=100)
        if code != 0:
            bug(f"{how} ends with {code}: {job.last_error()}")
    holds("the root's calls returned first")


main(test)
