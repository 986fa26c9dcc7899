#!/usr/bin/env python3
# Bug M14.
"""A rank that keeps a scratch file in /dev/shm must not end with code 0 and other bytes after a drain."""
import sys
sys.dont_write_bytecode = True
from scratch_in_shm import *


def test(folder):
    job = disturbed(folder, "closed", lambda pool, job: pool.move(job, 1))
    if job.wait(0) == 0 and job.stdout != RIGHT:
        return False, f"exit code 0 and '{job.stdout.split(chr(10))[-2]}' instead of 'total 10100' after a drain"
    return job.wait(0) == 0, f"exit code {job.wait(0)}, and stdout {job.stdout!r}"


own_shared_memory()
main(test)
