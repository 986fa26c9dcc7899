#!/usr/bin/env python3
# Bug M16.
"""No fault. Seconds of polls between two receives move the backlog into the rank's own memory, so its sender is never held back."""
import sys

sys.dont_write_bytecode = True
from harness import *


def test():
    program, peaks = build("probe-drains.c"), {}
    for mode in ("long",):
        job, code = run("-n", 2, "--machines", 1, "--log-budget", "32M", "--log-disk", "32M", program, 250, mode, seconds=55)
        if code != 0:
            cannot(f"exit code {code}: {job.last_error()}")
        peaks[mode] = int(job.last_line())
    if max(peaks.values()) > 150:
        bug(f"a rank with 1 MiB of data, under logs of 64 MiB, grew to so many MiB on a stream of 250: {peaks}")
    holds(f"the rank stayed small, in MiB: {peaks}")


main(test)
