#!/usr/bin/env -S python3 -B
# Bug T1. Expected to fail.
"""Three machines of 256 MiB run a rank of 116 MiB and two of 30. The large one's is lost. The job fits on the other two, and must go on.
With --control the small ranks have 10 MiB, so that the large one can start beside either."""
import sys

from rig import Missed, expected, main, within


def scenario(pool):
    pool.memory = "256M"
    pool.found(3, slots=1)
    small = 10 if "--control" in sys.argv else 30
    job = pool.run(3, 10**9, 20000, f"mem={small}", "mem0=116", options=["--checkpoint-every", "2s"])
    job.await_saved(3)
    job.await_saved(3)
    pool.destroy(job.places()[0][0])
    lines = job.lines() + 30
    if within(20, lambda: job.lines() > lines):
        return job.text().startswith(expected(3, lines)), "the job went on with two machines"
    if "memory" not in str(state := pool.job()):
        raise Missed(state)
    return False, f"20 s after the loss the job is {state}"


main(scenario)
