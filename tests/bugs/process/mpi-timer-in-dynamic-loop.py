#!/usr/bin/env python3
# Bug M8.
"""Under MPI_THREAD_MULTIPLE too, a program whose dynamic OpenMP loop calls MPI_Wtime on every thread must outlive a lost rank."""
import sys
sys.dont_write_bytecode = True
from harness import *


def test(folder):
    program = build(folder, "block_timers.c", "-fopenmp", "-Domp_get_wtime=MPI_Wtime", "-lm")
    job = Job(fresh(folder, "run"), "-n", 2, "--machines", 3, "--checkpoint-every", "60s", program, 1000, 1, "multiple",
              env={"OMP_WAIT_POLICY": "passive"})
    job.until("step 100", lambda: "step 100 " in job.stdout)
    job.kill_rank(1)
    return job.wait() == 0, f"after one lost rank the exit code is {job.wait(0)}: {job.last_words()}"


main(test)
