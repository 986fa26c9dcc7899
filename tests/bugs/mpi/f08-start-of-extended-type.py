#!/usr/bin/env -S python3 -B
# Bug B21.
"""The first bytes of a class(t) array of an extended type must be those of its first element, or the call must be refused."""
from harness import MPIFORT, bug, build, holds, main, run


def test():
    job, code = run("-n", 1, build("f08-start-of-extended-type.f90", MPIFORT))
    printed = job.read("stdout")
    if (code, printed) != (0, "right\n") and not (code and not printed and "`select type` first" in job.read("stderr")):
        bug(f"it ends with {code} and prints {printed!r}: {job.last_error()}")
    holds(f"code {code}: {job.last_error()}")


main(test)
