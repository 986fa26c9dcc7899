#!/usr/bin/env python3
# Bug Q301. Expected to fail.
# Needs idle cores, since it times its job.
"""No fault. A master sends 48 MiB by MPI_Send to a worker, which first waits for a later message by MPI_ANY_SOURCE.
It stalls for a second for each lead of 8 MiB."""
import sys

sys.dont_write_bytecode = True
from harness import bug, build, cannot, holds, main, run


def seconds(program, how):
    job, code = run("-n", 2, "--machines", 1, "--log-budget", "128M", "--log-disk", "1G", program, how, 48)
    if code != 0:
        cannot(f"{how} ends with {code}: {job.last_error()}")
    return float(job.last_line())


def test():
    program = build("starts.c")
    started, dealt = seconds(program, "tested"), seconds(program, "dealt")
    (bug if dealt > 2 + 2 * started else holds)(f"the sends take {dealt} s by MPI_Send, and {started} s by MPI_Isend")


main(test)
