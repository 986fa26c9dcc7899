#!/usr/bin/env python3
# Bug E43.
"""A script's `ulimit -s` reaches its program's commands."""
import sys

sys.dont_write_bytecode = True
from harness import *
from short_models import model, script


def test(folder):
    cwd, program = fresh(folder, "run"), model(folder, 'system("ulimit -s");')
    job = Job(cwd, "-n", 1, script(cwd, f"ulimit -Ss 7000; exec {program}"))
    return (job.wait(), job.stdout) == (0, "7000\n"), f"code {job.process.poll()} and {job.stdout!r}"


main(test)
