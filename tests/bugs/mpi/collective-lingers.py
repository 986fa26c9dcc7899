#!/usr/bin/env -S python3 -B
# Bug B188.
# Needs idle cores, since it compares times.
"""A barrier must not wait for messages that are sent after it, though the program copies its requests or is built for Open MPI."""
from harness import OPEN_MPI, bug, build, cannot, holds, main, run


def seconds(*command):
    job, code = run("-n", 8, *command, seconds=120)
    if code != 0:
        cannot(f"it ends with {code}: {job.last_error()}")
    return float(job.last_line())


def test():
    plain = seconds(build("collective-lingers.c"))
    copied = seconds(build("collective-lingers.c"), "copy")
    other = seconds(build("collective-lingers.c", OPEN_MPI))
    if max(copied, other) > 3 * plain:
        bug(f"{plain} s become {copied} with copied requests, and {other} if it is built for Open MPI")
    holds("the ranks work at the same time")


main(test)
