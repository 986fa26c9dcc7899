#!/usr/bin/env python3
# Bug M8.
"""A program whose output does not depend on its timers must outlive a lost rank, although a dynamic OpenMP loop reads them."""
import sys
sys.dont_write_bytecode = True
from harness import *

STEPS, ENV = 2000, {"OMP_WAIT_POLICY": "passive"}


def run(folder, name, program, is_timed, kill):
    job = Job(fresh(folder, name), "-n", 2, "--machines", 3, "--checkpoint-every", "60s", program, STEPS, is_timed, env=ENV)
    if kill:
        job.until("step 100", lambda: "step 100 " in job.stdout)
        job.kill_rank(1)
    job.wait()
    return job


def test(folder):
    program = build(folder, "block_timers.c", "-fopenmp", "-lm")
    calm, untimed = run(folder, "calm", program, 1, False), run(folder, "untimed", program, 0, True)
    if calm.wait(0) != 0 or untimed.wait(0) != 0 or untimed.stdout != calm.stdout:
        raise CannotRun(f"a control failed: {calm.last_words()} / {untimed.last_words()}")
    job = run(folder, "timed", program, 1, True)
    if job.wait(0) == 0 and job.stdout == calm.stdout:
        return True, "the same bytes after a lost rank"
    return False, f"one lost rank ended the job with {job.wait(0)}: {job.last_words()}"


main(test)
