#!/usr/bin/env python3
# Bug M14.
"""A rank that has a file in /dev/shm open must outlive its machine: either its saved checkpoint can be restored, or none is taken."""
import sys
sys.dont_write_bytecode = True
from scratch_in_shm import *


def test(folder):
    job = disturbed(folder, "open", lambda pool, job: pool.crash(job.where(1)["machine"]))
    if job.wait(0) == 0 and job.stdout == RIGHT:
        return True, "the job outlived the machine"
    print(job.stderr)
    reason = (job.events("paused") or [{}])[-1].get("reason", job.last_words())
    ending = "has not ended 40 s later" if job.wait(0) is None else f"ended with {job.wait(0)}"
    return False, f"after {len(job.events('saved', rank=1))} saved checkpoints and one lost machine the job {ending}: {reason}"


own_shared_memory()
main(test)
