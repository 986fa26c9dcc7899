#!/usr/bin/env python3
# Bug Q3.
"""No fault. A synchronous send lies behind a message that is larger than its stream's window. It must be matched all the same."""
import sys

sys.dont_write_bytecode = True
from harness import *


def test():
    job, code = run("-n", 9, "--machines", 3, "--log-budget", "32M", build("small-window-hides-ssend.c"))
    if (code, job.last_line()) != (0, "done"):
        bug(f"the job ends with {code}: {job.last_error()!r}")
    holds("the synchronous send was matched")


main(test)
