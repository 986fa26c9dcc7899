#!/usr/bin/env -S python3 -B
# Bug I149.
"""A rank must be saved once it has only a read-only mapping of its own, removed file in /dev/shm."""
import sys

from shm_tables import check


def await_checkpoints(job, _):
    most = len(job.events("saved", rank=0)) + 1
    job.until("rounds of checkpoints", lambda: len(job.events("saved", rank=1)) > most + 3)
    return len(job.events("saved", rank=0)) <= most and "rank 0 is not saved"


check(sys.argv[1] if sys.argv[1:] else "own", await_checkpoints, every="300ms")
