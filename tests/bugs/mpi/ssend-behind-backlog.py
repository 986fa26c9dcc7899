#!/usr/bin/env python3
# Bug Q302. Expected to fail.
# Needs idle cores, since it times its job.
"""No fault. A synchronous send behind a backlog of 5 MiB waits 250 ms for each message, though all of their receives are posted."""
import sys

sys.dont_write_bytecode = True
from harness import bug, build, cannot, holds, main, run


def seconds(program, size):
    job, code = run("-n", 3, "--machines", 1, program, size)
    if code != 0:
        cannot(f"with messages of {size} B it ends with {code}: {job.last_error()}")
    return float(job.last_line())


def test():
    program = build("ssend-behind-backlog.c")
    small, large = seconds(program, 8), seconds(program, 128 << 10)
    (bug if large > 2 + 2 * small else holds)(f"it takes {large} s behind 40 messages of 128 KiB, and {small} s behind 40 of 8 B")


main(test)
