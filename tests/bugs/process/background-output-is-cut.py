#!/usr/bin/env python3
# Bug E80.
"""What a command has left running prints after the command's own output, and not over it."""
import sys

sys.dont_write_bytecode = True
from harness import *
from short_models import model


def test(folder):
    job = Job(fresh(folder, "run"), "-n", 1, model(folder, 'system("echo started; (sleep 1; echo 123456789.25) &");'))
    return (job.wait(), job.stdout) == (0, "started\n123456789.25\n"), f"code {job.process.poll()} and {job.stdout!r}"


main(test)
