#!/usr/bin/env python3
# Bug T3.
"""A job is launched whose one rank is too large for four of five disks. A small job beside it must go on being saved."""
import sys

sys.dont_write_bytecode = True
from rig import OFTEN, main, need, within


def scenario(pool):
    pool.memory = "8G"
    pool.tmpfs(pool.folder / pool.wire(), "3G")
    pool.found(1, slots=8)
    pool.slots = 2
    for _ in range(4):
        pool.tmpfs(pool.folder / (name := pool.wire()), "400M")
        pool.start(name)
    need("five coordinators", lambda: len(pool.seats()) == 5)
    small = pool.run(4, 10**9, 20000, options=OFTEN)
    small.await_saved(4)
    large = pool.run(1, 10**9, 20000, "mem=400", options=OFTEN)
    need("the large job to pause", lambda: large.events("paused"), 120)
    small.wait(3)
    lines, saves = small.lines(), len(small.events("saved"))
    goes_on = within(40, lambda: small.lines() > lines + 100 and len(small.events("saved")) > saves + 8)
    return goes_on, f"the small job is {pool.job()}, and the large one {pool.job(2)}"


main(scenario)
