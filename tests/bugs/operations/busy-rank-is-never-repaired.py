#!/usr/bin/env python3
# Bug K1.
"""Both holders of a rank are destroyed while it makes no MPI call. Its own machine must pass the saved checkpoint on, so that the
job outlives that machine too."""
import sys

sys.dont_write_bytecode = True
from rig import OFTEN, expected, main, need, size, within

RANKS, STEPS = 3, 400


def scenario(pool):
    pool.found(7, slots=1)
    need("five coordinators", lambda: len(pool.seats()) == 5)
    job = pool.run(RANKS, STEPS, 30000, "hold", options=OFTEN)
    job.await_saved(RANKS)
    need("the long step", lambda: job.lines() >= 299, 120)
    job.wait(3)
    host = job.places()[0][0]
    holders = job.copysets()[0] - {host}
    for fault in (pool.cut, pool.destroy):
        for holder in holders:
            fault(holder)

    def has_image(name):
        return any(size(it) > 1 << 16 for it in (pool.folder / name).glob("parcels/1-0-*") if not it.suffix)

    if not within(35, lambda: sum(has_image(name) for name in pool.alive if name != host) >= 2):
        return False, "35 s after its holders were lost, rank 0 lacks its copies"
    need("five coordinators again", lambda: len(set(pool.seats()) - holders) == 5)
    job.wait(10)
    pool.destroy(host)
    if job.wait(150) == 0 and job.text() == expected(RANKS, STEPS):
        return True, "the job ended with the right bytes"
    return False, f"the job is {pool.job()}"


main(scenario)
