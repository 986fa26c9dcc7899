#!/usr/bin/env python3
# Bug M82.
"""The times that a thread prints every few seconds must replay, although the other thread's replay is much faster than its first run."""
import sys
sys.dont_write_bytecode = True
from harness import *


def test(folder):
    job = Job(fresh(folder, "run"), "-n", 2, "--machines", 3, "--checkpoint-every", "120s", build(folder, "progress_thread.c", "-pthread"))
    job.until("it is ready", lambda: "ready" in job.stdout and "report 1 " in job.stdout)
    job.kill_rank(1)
    (job.cwd / "enough").touch()
    holds = job.wait() == 0 and job.stdout.count("report") == 2
    return holds, f"after one lost rank: exit code {job.wait(0)}, stdout {job.stdout!r}, {job.last_words()}"


main(test)
