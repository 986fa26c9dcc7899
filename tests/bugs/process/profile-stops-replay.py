#!/usr/bin/env python3
# Bug M655. Expected to fail.
"""A profile of `cProfile` must replay, also in a program with threads."""
import sys
sys.dont_write_bytecode = True
from harness import *

PYTHON = "/usr/bin/python3" if Path("/usr/bin/python3").exists() else sys.executable


def test(folder):
    job = Job(fresh(folder, "run"), "-n", 1, "--machines", 3, "--checkpoint-every", "600s", PYTHON, HERE / "writes_profile.py")
    job.until("5 steps", lambda: job.stdout.count("\n") >= 5)
    job.kill_rank(0)
    (job.cwd / "enough").touch()
    return job.wait() == 0, f"after one lost rank the exit code is {job.wait(0)}: {job.last_words()}"


main(test)
