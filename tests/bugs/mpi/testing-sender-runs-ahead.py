#!/usr/bin/env python3
# Bug Q1. Expected to fail.
"""No fault. A sender that ends its requests only by MPI_Test is held back by no lead, which is 8 MiB here."""
import re
import sys

sys.dont_write_bytecode = True
from harness import *


def test():
    job, code = run("-n", 2, "--machines", 1, "--log-budget", "128M", build("ahead.c"), "test", 120, seconds=100)
    if code != 0:
        cannot(f"exit code {code}: {job.last_error()}")
    ahead = int(re.search(r"ahead (\d+)", job.read("stdout"))[1])
    (bug if ahead > 20 else holds)(f"of 120 MiB, the sender was ahead by {ahead}")


main(test)
