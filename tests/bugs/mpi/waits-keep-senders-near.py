#!/usr/bin/env python3
# Bug Q301.
"""No fault. No non-blocking call waits for its receiver, so each way of waiting for a request must. A lead is 8 MiB here."""
import re
import sys

sys.dont_write_bytecode = True
from harness import *


def test():
    program, ahead = build("ahead.c"), {}
    for how, machines in (("waitany", 1), ("short", 2), ("start", 2), ("shift", 1), ("ibcast", 2)):
        job, code = run("-n", 2, "--machines", machines, "--log-budget", "128M", program, how, 120, seconds=100)
        if code != 0:
            bug(f"{how} ends with {code}: {job.last_error()}")
        ahead[how] = int(re.search(r"ahead (\d+)", job.read("stdout"))[1])
    (bug if max(ahead.values()) > 60 else holds)(f"of 120 MiB, the sender was ahead by {ahead}")


main(test)
