#!/usr/bin/env python3
# Bug T2. Expected to fail.
"""Three coordinators lose power and return with their disks, two of them at new addresses. The third hears both, so the pool must resume."""
import sys

sys.dont_write_bytecode = True
from rig import main, need, sh, within


def scenario(pool):
    pool.found(3, slots=1)
    need("three coordinators", lambda: len(pool.seats()) == 3)
    histories = [pool.folder / name / "history" for name in pool.alive]
    need("the log on every disk", lambda: all(it.encode() in path.read_bytes() for it in pool.address.values() for path in histories))
    first = pool.addresses()
    pool.addresses = lambda: first
    pool.crash(*pool.alive)
    for name, address in ("m1", "10.214.0.98"), ("m2", "10.214.0.99"):
        pool.address[name] = address
        sh("ip", "-n", pool.space(name), "addr", "flush", "dev", "eth0")
        sh("ip", "-n", pool.space(name), "addr", "add", f"{address}/16", "dev", "eth0")
    for name in pool.alive:
        pool.start(name)
    return within(20, lambda: pool.status()["majority"]), f"`status` says: {pool.ask('status').stderr.strip()}"


main(scenario)
