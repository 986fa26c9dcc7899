#!/usr/bin/env python3
# Bug R111.
"""A replay that polls beyond the end of its journal must still be given the time that was printed after the polls."""
import sys
sys.dont_write_bytecode = True
from harness import *


def test(folder):
    job = Job(fresh(folder, "run"), "-n", 2, "--machines", 3, "--checkpoint-every", "600s", build(folder, "time_after_more_polls.c", "-pthread"))
    job.until("the time", lambda: "time" in job.stdout)
    (job.cwd / "late").touch()
    job.kill_rank(1)
    (job.cwd / "enough").touch()
    return job.wait() == 0 and job.stdout.count("\n") == 1, f"after one lost rank the exit code is {job.wait(0)}: {job.last_words()}"


main(test)
