#!/usr/bin/env python3
# Bug T20.
# Needs idle cores, since it writes over a gigabyte.
"""Each of three machines runs one rank of 50 MiB and two of 31, which is 36% of its memory. All lose power, and return with their
disks. The job must resume by itself."""
import sys

sys.dont_write_bytecode = True
from rig import Missed, expected, main, within

RANKS = 9


def scenario(pool):
    pool.memory = "320M"
    pool.found(3, slots=3)
    job = pool.run(RANKS, 10**9, 100000, "mem=31", "mem3=50", options=["--checkpoint-every", "3s"])
    job.await_saved(RANKS)
    job.await_saved(RANKS)
    pool.crash(*pool.alive)
    for name in pool.alive:
        pool.start(name)
    lines = job.lines()
    if within(90, lambda: job.lines() > lines + 30):
        return job.text().startswith(expected(RANKS, lines + 30)), "the job has resumed"
    if "memory" not in str(state := pool.job()):
        raise Missed(state)
    return False, f"90 s after all three machines came back, the job is {state}"


main(scenario)
