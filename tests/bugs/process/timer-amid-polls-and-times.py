#!/usr/bin/env python3
# Bug M79. Expected to fail.
"""As timer-amid-polls.py, but a time from another place is read between the two calls, and printed too."""
import sys
sys.dont_write_bytecode = True
from harness import *


def test(folder):
    job = Job(fresh(folder, "run"), "-n", 2, "--machines", 3, "--checkpoint-every", "600s", build(folder, "timer_amid_polls.c", "-pthread"), "between")
    job.until("the time", lambda: "time" in job.stdout)
    (job.cwd / "late").touch()
    job.kill_rank(1)
    (job.cwd / "enough").touch()
    return job.wait() == 0 and job.stdout.count("\n") == 1, f"after one lost rank the exit code is {job.wait(0)}: {job.last_words()}"


main(test)
