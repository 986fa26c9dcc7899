#!/usr/bin/env python3
# Bug Q7.
# Needs idle cores, since it loads or times its job.
"""A synchronous send that follows a plain one waits 250 ms for a receiver that has posted both."""

from lab import check, main


def scenario(lab):
    step = float(lab.start("run", "-n", 4, lab.build("hidden-ssend")).ends().printed())
    check(step <= 50, f"a step takes {step} ms")


main(scenario)
