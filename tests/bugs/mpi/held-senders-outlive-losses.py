#!/usr/bin/env python3
# Bug Q1.
"""A sender that waits for its receiver is killed, then that receiver, and then both. What they have told each other of their
places is lost each time, and must not hold the job up."""
import sys

sys.dont_write_bytecode = True
from harness import *


def test():
    program = build("ahead.c")
    for how, ranks, machines in (("send", 6, 3), ("threads", 2, 3), ("wildcard", 3, 3)):
        job = Job("-n", ranks, "--machines", machines, "--log-budget", "64M", "--checkpoint-every", "1s", program, how, 400)
        for step, victims in ((50, [0]), (100, [1]), (150, [0, 1])):
            job.expect(f"step {step}\n", 90)
            job.kill(*victims)
        if (code := job.finish(120)) != 0:
            bug(f"{how} ends with {code}: {job.last_error()}")
    holds("every message was right")


main(test)
