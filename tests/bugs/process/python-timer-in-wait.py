#!/usr/bin/env python3
# Bug M79. Expected to fail.
"""A time that Python prints must replay, also if a wait for another thread has read that clock more or less often."""
import sys
sys.dont_write_bytecode = True
from harness import *

PYTHON = "/usr/bin/python3" if Path("/usr/bin/python3").exists() else sys.executable


def test(folder):
    job = Job(fresh(folder, "run"), "-n", 2, "--machines", 3, "--checkpoint-every", "600s", PYTHON, HERE / "timers_in_wait.py")
    job.until("30 steps", lambda: job.stdout.count("\n") >= 30)
    job.kill_rank(1)
    (job.cwd / "enough").touch()
    return job.wait() == 0, f"after one lost rank the exit code is {job.wait(0)}: {job.last_words()}"


main(test)
