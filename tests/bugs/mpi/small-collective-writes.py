#!/usr/bin/env python3
# Bug M410. Expected to fail.
"""No fault. Each collective access waits for output commit, so MPICH's `writeall` tests run out of time."""
import sys

sys.dont_write_bytecode = True
from harness import *

# Those tests make 24,000 accesses, and are given 180 s.
MILLISECONDS_MAX = 180_000 / 24_000


def test():
    job, code = run("-n", 4, build("small-collective-writes.c"))
    if code != 0:
        cannot(f"exit code {code}: {job.last_error()}")
    verdict = bug if float(job.last_line()) > MILLISECONDS_MAX else holds
    verdict(f"a collective write of 4 bytes takes {job.last_line()} ms, and may take {MILLISECONDS_MAX}")


main(test)
