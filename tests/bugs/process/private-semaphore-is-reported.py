#!/usr/bin/env -S python3 -B
# Bug C9.
"""A semaphore that loses its name at once gets no warning, for which `check` would call its program unsafe. One that keeps it does."""
from harness import build, main
from own_environment import through_a_loss


def test(folder):
    program = build(folder, "own_environment.cpp")
    jobs = [through_a_loss(folder, program, mode) for mode in ("private", "named")]
    found = [(job.wait(0), "named semaphore" in job.stderr) for job in jobs]
    return found == [(0, False), (0, True)], f"the codes, and whether they warn: {found}"


main(test)
