#!/usr/bin/env python3
# Bug M2. Expected to fail.
"""No fault. An origin that polls is taken to wait for a later one, so timing decides which of them a target serves first."""
import sys

sys.dont_write_bytecode = True
from harness import *


def test():
    program, tickets = build("start-epoch-poll.c"), {}
    for delay in (0, 2000):
        job, code = run("-n", 3, "--machines", 3, program, delay)
        if code != 0:
            cannot(f"exit code {code}: {job.last_error()}")
        tickets[delay] = job.last_line()
    if set(tickets.values()) != {"0"}:
        bug(f"the first origin's ticket, by the milliseconds that the second was late: {tickets}")
    holds("the first origin was served first both times")


main(test)
