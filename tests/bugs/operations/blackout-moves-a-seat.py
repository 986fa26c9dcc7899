#!/usr/bin/env python3
# Bug T2.
"""All five machines lose power and return with their disks, one of them at a new address. The job must go on by itself."""
import sys

sys.dont_write_bytecode = True
from rig import OFTEN, expected, main, need, sh

RANKS, STEPS = 5, 600


def scenario(pool):
    pool.found(5, slots=1)
    need("five coordinators", lambda: len(pool.seats()) == 5)
    job = pool.run(RANKS, STEPS, 20000, options=OFTEN)
    job.await_saved(RANKS)
    job.wait(2)
    first = pool.addresses()
    pool.addresses = lambda: first
    pool.crash(*pool.alive)
    pool.address["m4"] = "10.214.0.99"
    sh("ip", "-n", pool.space("m4"), "addr", "flush", "dev", "eth0")
    sh("ip", "-n", pool.space("m4"), "addr", "add", "10.214.0.99/16", "dev", "eth0")
    for name in pool.alive:
        pool.start(name)
    if job.wait(120) == 0 and job.text() == expected(RANKS, STEPS):
        return True, "the job ended with the right bytes"
    return False, f"the job is {pool.job()}"


main(scenario)
