#!/usr/bin/env python3
# Bug M32.
"""Two jobs of one launcher's computer share its /tmp, so their ranks must not have the same process ids. No fault is injected."""
import sys
sys.dont_write_bytecode = True
from scratch_in_shm import *


def test(folder):
    program, jobs = build(folder, "prints_pid.c"), []
    for name in ("first", "second"):
        (hold := fresh(folder, name) / "hold").touch()
        jobs.append(job := Job(hold.parent, "-n", 3, program, pool=Pool(folder, machines=3, slots=1, own_pids=True)))
        job.until("it holds", lambda: "holding" in job.stdout and job.stdout.count("\n") == 4)
    ids = [word for job in jobs for word in job.stdout.split() if word.isdigit()]
    return len(set(ids)) == 6, f"the ids were {ids}"


own_shared_memory()
main(test)
