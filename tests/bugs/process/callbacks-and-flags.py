#!/usr/bin/env -S python3 -B
# Bug C6.
"""Callbacks have the stack of `ulimit -s` and may throw, and MPI raises no floating-point flag; also after a restore."""
import resource

from harness import build, main
from own_environment import through_a_loss


def test(folder):
    program = build(folder, "own_environment.cpp")
    resource.setrlimit(resource.RLIMIT_STACK, (256 << 20, resource.getrlimit(resource.RLIMIT_STACK)[1]))
    for mode in ("callbacks", "flags"):
        job = through_a_loss(folder, program, mode)
        if job.wait(0) != 0 or len(job.events("restored")) != 1:
            return False, f"{mode}: {job.stderr[-600:]}"
    return True, "no rank crashes"


main(test)
