#!/usr/bin/env python3
# Bug E100. Expected to fail.
"""A script must get what its program has not read of a pipe."""
import sys

sys.dont_write_bytecode = True
from harness import *
from short_models import model, script


def test(folder):
    cwd, program = fresh(folder, "run"), model(folder, "char line[2]; read(0, line, 2);")
    job = Job(cwd, "-n", 1, script(cwd, f"seq 3 | {{ {program}; cat; }}"))
    return (job.wait(), job.stdout) == (0, "2\n3\n"), f"code {job.process.poll()} and {job.stdout!r}"


main(test)
