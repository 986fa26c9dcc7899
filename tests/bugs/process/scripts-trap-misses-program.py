#!/usr/bin/env python3
# Bug E121.
"""A program ignores the signals that its script has it ignore."""
import sys

sys.dont_write_bytecode = True
from harness import *
from short_models import model, script


def test(folder):
    cwd, program = fresh(folder, "run"), model(folder, 'raise(SIGUSR1), raise(SIGUSR2), raise(SIGALRM), raise(SIGQUIT), puts("alive");')
    job = Job(cwd, "-n", 1, script(cwd, f"trap '' USR1 USR2 ALRM QUIT; {program}"))
    return (job.wait(), job.stdout) == (0, "alive\n"), f"code {job.process.poll()} and {job.stdout!r}"


main(test)
