#!/usr/bin/env python3
# Bug Q330. Expected to fail.
# Needs idle cores, since it times its job.
"""No fault. Each MPI_Waitany looks up the receiver of every open send, while they all have the same one."""
import sys

sys.dont_write_bytecode = True
from harness import *


def seconds(program, how):
    job, code = run("-n", 2, "--protect", "none", program, how, seconds=100)
    if code != 0:
        cannot(f"{how} ends with {code}: {job.last_error()}")
    return float(job.last_line())


def test():
    program = build("waitany-over-many.c")
    tested, awaited = seconds(program, "test"), seconds(program, "wait")
    (bug if awaited > 1 + 2 * tested else holds)(f"MPI_Waitany takes {awaited} s, and MPI_Testany {tested} s")


main(test)
