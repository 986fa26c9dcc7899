#!/usr/bin/env python3
# Bug M20.
"""A program that polls its standard input must run on while nobody types. No fault is injected."""
import sys
sys.dont_write_bytecode = True
from harness import *


def test(folder):
    program = build(folder, "polls_stdin.c")
    control = stock(fresh(folder, "stock"), "-n", 2, program, stdin=subprocess.PIPE, seconds=20)
    if control and control.stdout != "100 steps\n":
        raise CannotRun(f"stock MPICH printed {control.stdout!r}")
    job = Job(fresh(folder, "run"), "-n", 2, program, stdin=subprocess.PIPE)
    if job.wait(20) == 0 and job.stdout == "100 steps\n":
        return True, "it ran its 100 steps"
    return False, f"after 20 s: exit code {job.wait(0)}, stdout {job.stdout!r}, {len(job.events('paused'))} paused events"


main(test)
