#!/usr/bin/env python3
# Bug X14.
"""A Python that a rank starts must get fresh random bytes each time, and others in each job. No fault is injected."""
import sys
sys.dont_write_bytecode = True
from harness import *

PYTHON = "/usr/bin/python3" if Path("/usr/bin/python3").exists() else sys.executable


def test(folder):
    program, draws = build(folder, "draws_in_child.c"), []
    control = stock(fresh(folder, "stock"), "-n", 1, program, PYTHON)
    if control and len(set(control.stdout.splitlines())) != 3:
        raise CannotRun(f"stock MPICH printed {control.stdout!r}")
    for name in ("first", "second"):
        job = Job(fresh(folder, name), "-n", 1, program, PYTHON)
        if job.wait() != 0:
            raise CannotRun(f"the job failed: {job.last_words()}")
        draws += job.stdout.splitlines()
    return len(set(draws)) == 6, f"6 helpers in 2 jobs drew {len(set(draws))} different results; the first was {draws[0]}"


main(test)
