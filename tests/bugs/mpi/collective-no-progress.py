#!/usr/bin/env python3
# Bug M16.
"""No fault. A rank that waits for room in its log inside a collective serves no posted receive, so the logs must hold its whole stream."""
import sys

sys.dont_write_bytecode = True
from harness import *


def test():
    limits = ("--log-budget", "32M", "--log-disk", "32M")
    job, code = run("-n", 3, "--machines", 3, *limits, build("full-logs.c"), 400, "collective", seconds=110)
    if code is None:
        bug(f"the job did not end in 110 s: {job.last_error()!r}")
    if code != 0:
        cannot(f"exit code {code}: {job.last_error()}")
    if int(job.last_line()) > 300:
        bug(f"the synchronous send was matched only after {job.last_line()} of 400 MiB had piled up in logs of 64 MiB")
    holds(f"the synchronous send was matched after {job.last_line()} of 400 MiB")


main(test)
