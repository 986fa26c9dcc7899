#!/usr/bin/env python3
# Bug M16.
# Needs idle cores, since it writes over a gigabyte.
"""No fault. A thread that waits for room in the log keeps out the one that would receive, so the logs must hold the whole stream."""
import sys

sys.dont_write_bytecode = True
from harness import *


def test():
    limits = ("--log-budget", "32M", "--log-disk", "32M")
    job, code = run("-n", 3, "--machines", 3, *limits, build("full-logs.c"), 400, "threads", seconds=110)
    if code is None:
        bug(f"the job did not end in 110 s: {job.last_error()!r}")
    if code != 0:
        cannot(f"exit code {code}: {job.last_error()}")
    if int(job.last_line()) > 300:
        bug(f"{job.last_line()} of 400 MiB were sent before half as many had been received, with logs of 64 MiB")
    holds(f"{job.last_line()} of 400 MiB were sent before half as many had been received")


main(test)
