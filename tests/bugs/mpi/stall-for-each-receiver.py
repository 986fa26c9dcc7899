#!/usr/bin/env python3
# Bug Q301. Expected to fail.
# Needs idle cores, since it times its job.
"""No fault. A master starts sends of 12 MiB to each of 12 workers, which wait for a later message by MPI_ANY_SOURCE. If it ends
the requests that are over, it stalls for each worker in turn."""
import sys

sys.dont_write_bytecode = True
from harness import *


def seconds(program, how):
    job, code = run("-n", 13, "--machines", 2, "--log-budget", "128M", "--log-disk", "1G", program, how, 12, seconds=100)
    if code != 0:
        cannot(f"{how} ends with {code}: {job.last_error()}")
    return float(job.last_line())


def test():
    program = build("starts.c")
    kept, tested = seconds(program, "kept"), seconds(program, "tested")
    (bug if tested > 5 + 2 * kept else holds)(f"the sends start in {tested} s, and in {kept} s if their requests stay open")


main(test)
