#!/usr/bin/env python3
# Bug W3. Expected to fail.
"""A handler that writes to a job's file while its rank waits long in system() stops the job."""
import sys

sys.dont_write_bytecode = True
from harness import bug, build, holds, main, run


def test():
    job, code = run("-n", 2, build("handlers.c"), "amid-command")
    if (code, job.read("notes")) != (0, "h"):
        bug(f"the code is {code}: {job.last_error()}")
    holds("the handler's note is in the file")


main(test)
