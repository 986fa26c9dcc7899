#!/usr/bin/env python3
# Bug Q4. Expected to fail.
"""No fault. A wildcard receiver that waits for one late sender holds a lead of each of the eight others in its own memory."""
import sys

sys.dont_write_bytecode = True
from harness import bug, build, cannot, holds, main, run

LEAD_MIB = 8


def peak(program, how):
    job, code = run("-n", 10, "--machines", 1, "--log-budget", "128M", "--log-disk", "1G", program, how)
    if code != 0:
        cannot(f"{how} ends with {code}: {job.last_error()}")
    return int(job.last_line())


def test():
    program = build("lead-of-each-sender.c")
    in_step, ahead = peak(program, "ssend"), peak(program, "send")
    (bug if ahead > in_step + 3 * LEAD_MIB else holds)(f"the rank grew to {ahead} MiB, and to {in_step} with MPI_Ssend")


main(test)
