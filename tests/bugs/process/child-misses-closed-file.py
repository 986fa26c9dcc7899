#!/usr/bin/env python3
# Bug M12.
"""A child on the launcher's own computer must see a file that its parent has written and closed. No fault is injected."""
import sys
sys.dont_write_bytecode = True
from harness import *

RIGHT = "1000 " * 10


def test(folder):
    program = build(folder, "child_reads_file.c")
    control = stock(fresh(folder, "stock"), "-n", 1, program)
    if control and control.stdout != RIGHT:
        raise CannotRun(f"stock MPICH printed {control.stdout!r}")
    for attempt in range(3):
        job = Job(fresh(folder, f"run{attempt}"), "-n", 1, "--machines", 3, program)
        if job.wait() != 0 or job.stdout != RIGHT:
            return False, f"exit code {job.wait(0)}, and the child counted '{job.stdout.strip()}' lines in files of 1000"
    return True, "the child saw the whole file, 30 times"


main(test)
