#!/usr/bin/env python3
# Bug Q301.
"""No fault. A master starts 96 MiB of sends to each worker, and ends requests as it goes. The workers wait until all have started.
If MPI_Isend waits for a lead of 8 MiB, which grows once in 15 s, that takes minutes."""
import sys

sys.dont_write_bytecode = True
from harness import *


def test():
    program = build("starts.c")
    for how in ("tested", "freed", "awaited"):
        job, code = run("-n", 3, "--machines", 2, "--log-budget", "128M", "--log-disk", "1G", program, how, 96, seconds=100)
        if code != 0:
            bug(f"{how} ends with {code}: {job.last_error()}")
    holds("the master's calls returned first")


main(test)
