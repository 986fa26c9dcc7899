#!/usr/bin/env -S python3 -B
# Bug I141.
"""A rank with a private segment must replay on the computer where its old process is only stopped."""
import os
import signal

from shm_tables import check


def freeze(job, pool):
    old = job.where(0)
    os.killpg(pool.agents[old["machine"]].pid, signal.SIGSTOP)
    job.until("the rank is restored", lambda: job.where(0)["epoch"] > old["epoch"], 120)


check("private", freeze, machines=4)
