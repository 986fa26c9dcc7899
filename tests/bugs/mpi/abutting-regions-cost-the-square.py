#!/usr/bin/env python3
# Bug C24. Expected to fail.
# Needs idle cores: it compares two times.
"""Each access to a dynamic window walks all the regions that abut its own."""
import sys

sys.dont_write_bytecode = True
from harness import bug, build, cannot, holds, main, run


def seconds(program, *arguments):
    job, code = run("-n", 2, program, "regions", *arguments, seconds=120)
    if code != 0:
        cannot(f"the job ends with {code}: {job.last_error()}")
    return float(job.last_line())


def test():
    program = build("many-puts.c")
    control, taken = seconds(program, "control"), seconds(program)
    line = f"the puts take {taken} s, and {control} s if the regions lie apart"
    (bug if taken > 0.3 + 10 * control else holds)(line)


main(test)
