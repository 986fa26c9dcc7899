#!/usr/bin/env python3
# Bug R352.
"""A replay that adds a call of its timer before some polls must still be given the time that was printed after them."""
import sys
sys.dont_write_bytecode = True
from harness import *


def test(folder):
    job = Job(fresh(folder, "run"), "-n", 2, "--machines", 3, "--checkpoint-every", "600s", build(folder, "timer_amid_polls.c", "-pthread"))
    job.until("the time", lambda: "time" in job.stdout)
    (job.cwd / "late").touch()
    job.kill_rank(1)
    (job.cwd / "enough").touch()
    return job.wait() == 0 and job.stdout.count("\n") == 1, f"after one lost rank the exit code is {job.wait(0)}: {job.last_words()}"


main(test)
