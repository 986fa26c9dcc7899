#!/usr/bin/env python3
# Bug E104. Expected to fail.
"""A command must read the pipe that a wrapper has given its rank as stdin."""
import sys

sys.dont_write_bytecode = True
from harness import *
from short_models import model

WRAPPER = "import subprocess, sys; subprocess.run(sys.argv[1:], input=b'42', check=True)"


def test(folder):
    job = Job(fresh(folder, "run"), "-n", 1, sys.executable, "-c", WRAPPER, model(folder, 'system("cat");'))
    return (job.wait(), job.stdout) == (0, "42"), f"code {job.process.poll()} and {job.stdout!r}"


main(test)
