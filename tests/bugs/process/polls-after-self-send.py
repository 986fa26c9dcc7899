#!/usr/bin/env python3
# Bug R350.
"""A rank that has threads must repeat its first polls, also if it has just sent a message to itself."""
import sys
sys.dont_write_bytecode = True
from harness import *


def test(folder):
    job = Job(fresh(folder, "run"), "-n", 2, "--machines", 3, "--checkpoint-every", "600s", build(folder, "polls_after_self_send.c", "-pthread"))
    job.until("some polls", lambda: job.stdout.count("\n") == 1)
    (job.cwd / "go").touch()
    job.until("the message", lambda: job.stdout.count("\n") == 2)
    job.kill_rank(1)
    (job.cwd / "enough").touch()
    return job.wait() == 0 and job.stdout.count("\n") == 2, f"after one lost rank the exit code is {job.wait(0)}: {job.last_words()}"


main(test)
