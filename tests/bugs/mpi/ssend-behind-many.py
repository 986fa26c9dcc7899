#!/usr/bin/env python3
# Bug Q302. Expected to fail.
# Needs idle cores, since it times its job.
"""No fault. A synchronous send waits 250 ms for each plain message before it, though all of their receives are posted."""
import sys

sys.dont_write_bytecode = True
from harness import *


def seconds(program, how):
    job, code = run("-n", 3, program, how)
    if code != 0:
        cannot(f"{how} ends with {code}: {job.last_error()}")
    return float(job.last_line())


def test():
    program = build("ssend-behind-many.c")
    plain, synchronous = seconds(program, "send"), seconds(program, "ssend")
    (bug if synchronous > 5 + plain else holds)(f"41 sends take {plain} s, and {synchronous} s if the last is synchronous")


main(test)
