#!/usr/bin/env python3
# Bug H390. Expected to fail.
"""A coordinator is destroyed, and before its seat is refilled, so is another zone, which has two. The job should go on."""
import sys

sys.dont_write_bytecode = True
from rig import OFTEN, expected, main, need

STEPS = 600


def scenario(pool):
    pool.slots, pool.common = 2, []
    zones = {pool.wire(): "abc"[number % 3] for number in range(6)}
    for name, zone in zones.items():
        pool.start(name, options=["--zone", zone])
    need("init to succeed", lambda: pool.ask("init").returncode == 0)
    need("five seats in three zones", lambda: len(seats := pool.seats()) == 5 and len({zones[it] for it in seats}) == 3)
    job = pool.run(2, STEPS, 10000, options=OFTEN)
    job.await_saved(2)
    seats = pool.seats()
    doomed = max("abc", key=lambda zone: sum(zones[it] == zone for it in seats))
    for name in [next(it for it in seats if zones[it] != doomed), *(it for it in zones if zones[it] == doomed)]:
        pool.destroy(name)
    if job.wait(15) == 0 and job.text() == expected(2, STEPS):
        return True, "the job ended with the right bytes"
    return False, f"the loss of a seat and a zone left the job {pool.job()}"


main(scenario)
