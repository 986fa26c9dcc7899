#!/usr/bin/env python3
# Bug S840.
"""Three coordinators lose power, and return with a dead link between two of them. The third reaches both, so the pool must resume."""
import sys

sys.dont_write_bytecode = True
from rig import main, need, sh, within


def scenario(pool):
    pool.found(3, slots=1, options=["--patience", "10s"])
    need("three coordinators", lambda: len(pool.seats()) == 3)
    histories = [pool.folder / name / "history" for name in pool.alive]
    need("the log on every disk", lambda: all(it.encode() in path.read_bytes() for it in pool.address.values() for path in histories))
    pool.crash(*pool.alive)
    for one, other in ("m0", "m1"), ("m1", "m0"):
        sh("ip", "-n", pool.space(one), "route", "add", "blackhole", pool.address[other])
    for name in pool.alive:
        pool.start(name)
    if within(20, lambda: pool.status()["majority"]):
        return True, "the pool has resumed"
    return False, f"the pool has no majority: {pool.ask('status').stderr.strip()}"


main(scenario)
