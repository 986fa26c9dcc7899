#!/usr/bin/env python3
# Bug E31.
"""A script that never ends after its program's crash must not keep the job."""
import sys

sys.dont_write_bytecode = True
from harness import *
from short_models import model, script


def test(folder):
    cwd = fresh(folder, "run")
    job = Job(cwd, "-n", 1, script(cwd, f"{model(folder, 'abort();')}\nsleep 1000"))
    return job.wait() == 134 and "is killed" in job.stderr, f"code {job.process.poll()}: {job.last_words()}"


main(test)
