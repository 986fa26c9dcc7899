#!/usr/bin/env python3
# Bug M77.
"""The readings of a tight loop must replay exactly, although another thread reads the same clock meanwhile."""
import sys
sys.dont_write_bytecode = True
from harness import *


def test(folder):
    job = Job(fresh(folder, "run"), "-n", 2, "--machines", 3, "--checkpoint-every", "60s",
              build(folder, "tight_timers.c", "-fopenmp"), env={"OMP_WAIT_POLICY": "passive"})
    job.until("step 40", lambda: "step 40 " in job.stdout)
    job.kill_rank(1)
    (job.cwd / "enough").touch()
    return job.wait() == 0, f"after one lost rank the exit code is {job.wait(0)}: {job.last_words()}"


main(test)
