#!/usr/bin/env python3
# Bug M16. Expected to fail.
"""No fault. A rank that polls in vain for five seconds takes a lead of its sender's backlog into its own memory for each of them."""
import sys

sys.dont_write_bytecode = True
from harness import bug, build, cannot, holds, main, run

LEAD_MIB = 8


def peak(program, mode):
    job, code = run("-n", 2, "--machines", 1, "--log-budget", "32M", "--log-disk", "32M", program, 64, mode)
    if code != 0:
        cannot(f"{mode} ends with {code}: {job.last_error()}")
    return int(job.last_line())


def test():
    program = build("probe-drains.c")
    plain, polling = peak(program, "none"), peak(program, "long")
    (bug if polling > plain + 3 * LEAD_MIB else holds)(f"the rank grew to {polling} MiB, and to {plain} without polls")


main(test)
