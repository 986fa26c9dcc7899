#!/usr/bin/env python3
# Bug E6. Expected to fail.
"""A child must be able to read an input that comes only after its start."""
import sys

sys.dont_write_bytecode = True
from harness import *
from short_models import model, script


def test(folder):
    cwd, program = fresh(folder, "run"), model(folder, 'FILE *child = popen("cat", "r"); printf("%ld", sum(child)), pclose(child);')
    job = Job(cwd, "-n", 1, script(cwd, f"(sleep 4; echo 42) | {program}"))
    return (job.wait(), job.stdout) == (0, "42"), f"code {job.process.poll()}: {job.last_words()}"


main(test)
