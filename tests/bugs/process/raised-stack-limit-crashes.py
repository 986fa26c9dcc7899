#!/usr/bin/env python3
# Bug M6.
"""A program that raises its own stack limit must be able to use that stack, as it can under MPICH. No fault is injected."""
import sys
sys.dont_write_bytecode = True
import resource
from harness import *


def test(folder):
    hard = resource.getrlimit(resource.RLIMIT_STACK)[1]
    if hard != resource.RLIM_INFINITY and hard < 1 << 30:
        raise CannotRun("the hard limit of the stack is too low")
    resource.setrlimit(resource.RLIMIT_STACK, (8 << 20, hard))
    resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
    program = build(folder, "raises_stack_limit.c")
    control = stock(fresh(folder, "stock"), "-n", 1, program)
    if control and control.stdout != "3000\n":
        raise CannotRun(f"stock MPICH printed {control.stdout!r}")
    job = Job(fresh(folder, "run"), "-n", 1, program)
    holds = job.wait() == 0 and job.stdout == "3000\n"
    return holds, "it used 300 MB of stack" if holds else f"exit code {job.wait(0)}: {job.last_words()}"


main(test)
