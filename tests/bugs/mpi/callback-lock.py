#!/usr/bin/env python3
# Bug B4.
"""A callback may wait for a mutex under which another thread calls MPI_Comm_rank, and such a program must replay."""
import sys
from pathlib import Path

sys.dont_write_bytecode = True
from harness import Job, bug, build, holds, main


def test():
    job = Job("-n", 3, build("callback-lock.c"))
    if not job.until(lambda: "under way" in job.read("stderr"), 60):
        bug(f"20 rounds did not end: {job.last_error()}")
    job.kill(1)
    Path(job.path("enough")).touch()
    code = job.finish(120)
    (holds if code == 0 else bug)(f"the job's code is {code}: {job.last_error()}")


main(test)
