#!/usr/bin/env python3
# Bug Q1.
"""No fault. Programs rely on far more buffering than a lead of 8 MiB, while other ranks keep working. If no probe showed their
standstill, 72 MiB would take two minutes."""
import sys

sys.dont_write_bytecode = True
from harness import *


def test():
    program = build("buffering.c")
    for how, machines in (("ring", 1), ("threads", 2), ("chain", 3), ("task", 2), ("wildcard", 2), ("poll", 1)):
        job, code = run("-n", 5, "--machines", machines, "--log-budget", "128M", "--log-disk", "1G", program, how, 72, seconds=100)
        if code != 0:
            bug(f"{how} ends with {code}: {job.last_error()}")
    holds("all ended")


main(test)
