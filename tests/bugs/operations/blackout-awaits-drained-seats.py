#!/usr/bin/env python3
# Bug O13.
"""Two seats are drained and removed, and the other agents restart at once. The pool must not wait for those two."""
import sys

sys.dont_write_bytecode = True
from rig import Missed, main, need, within


def scenario(pool):
    pool.found(3)
    for _ in range(3):
        leavers = [pool.add(), pool.add()]
        need("five coordinators", lambda: len(pool.seats()) == 5, 120)
        if pool.ask("drain", *leavers).returncode:
            raise Missed("the drain failed")
        pool.crash(*pool.alive)
        for name in leavers:
            pool.destroy(name)
        for name in pool.alive:
            pool.start(name)
        if not within(60, lambda: pool.status()["majority"]):
            return False, (pool.folder / "m0.log").read_text().splitlines()[-1]
    return True, "the pool came back three times"


main(scenario)
