#!/usr/bin/env python3
# Bug M20.
"""A `single` that the first thread waits for must run once, and a replay must repeat the time that was read in it."""
import sys
sys.dont_write_bytecode = True
from harness import *


def test(folder):
    program = build(folder, "late_first_thread.c", "-fopenmp")
    job = Job(fresh(folder, "run"), "-n", 2, "--machines", 3, "--checkpoint-every", "120s", program, env={"OMP_WAIT_POLICY": "passive"})
    try:
        job.until("step 100", lambda: "step 100 " in job.stdout, 60)
    except CannotRun as problem:
        return False, str(problem)
    job.kill_rank(1)
    (job.cwd / "enough").touch()
    if job.wait() != 0:
        return False, f"after one lost rank the exit code is {job.wait(0)}: {job.last_words()}"
    steps = [int(line.split()[1]) for line in job.stdout.splitlines()]
    return steps == list(range(len(steps) // 100 * 100)), f"{len(steps)} lines up to step {steps[-1]}, after one lost rank"


main(test)
