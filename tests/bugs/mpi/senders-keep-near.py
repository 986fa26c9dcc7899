#!/usr/bin/env python3
# Bug Q1.
"""No fault. A sender runs ahead of a slower receiver for as long as the disk has room, and under a wildcard all of that goes into
the receiver's own memory (Q4). A lead is 8 MiB here."""
import re
import sys

sys.dont_write_bytecode = True
from harness import *


def test():
    program, ahead = build("ahead.c"), {}
    for how, ranks, machines in (("send", 2, 1), ("isend", 2, 2), ("bcast", 2, 1), ("parts", 2, 1), ("threads", 2, 2), ("wildcard", 3, 2)):
        job, code = run("-n", ranks, "--machines", machines, "--log-budget", "128M", program, how, 120, seconds=100)
        if code != 0:
            bug(f"{how} ends with {code}: {job.last_error()}")
        ahead[how] = int(re.search(r"ahead (\d+)", job.read("stdout"))[1])
    if max(ahead.values()) > 60:
        bug(f"of 120 MiB, the sender was ahead by {ahead}")
    holds(f"of 120 MiB, the sender was ahead by {ahead}")


main(test)
