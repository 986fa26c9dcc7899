#!/usr/bin/env python3
# Bug T1.
# Needs idle cores, since it writes over a gigabyte.
"""Rank 0 has 120 MiB, and eleven others have next to nothing. Of four machines with 1 GiB each, one with three small ranks is
lost. The job must go on with the other three."""
import sys

sys.dont_write_bytecode = True
from rig import Missed, main, within

RANKS = 12


def scenario(pool):
    pool.memory = "1G"
    pool.found(4, slots=3)
    job = pool.run(RANKS, 10**9, 20000, "mem0=120", options=["--checkpoint-every", "3s"])
    job.await_saved(RANKS)
    job.await_saved(RANKS)
    pool.destroy(job.places()[RANKS - 1][0])
    lines = job.lines()
    if within(40, lambda: job.lines() > lines + 100):
        return True, "the job went on with three machines"
    if pool.job()[0] != "paused":
        raise Missed("the job is slow")
    return False, f"40 s after the loss the job is {pool.job()}"


main(scenario)
