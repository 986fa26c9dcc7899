#!/usr/bin/env python3
# Bug T100.
"""The disk of the coordinator with the lowest address hangs, but its etcd still answers. A spare must take its seat."""
import sys

sys.dont_write_bytecode = True
from hanging import give_disk, hung_disk
from rig import main, need, within


def scenario(pool):
    give_disk(pool, "m0")
    pool.found(5, slots=1, options=["--patience", "10s"])
    need("five coordinators", lambda: len(pool.seats()) == 5)
    spare = pool.add()
    need("the spare", lambda: len(pool.machines()) == 6)
    with hung_disk(pool, "m0"):
        # Its etcd hangs only once it has something to write.
        others = [spare, pool.add()]
        need("m0 to resign", lambda: (seats := pool.seats()) and "m0" not in seats, 120)
        # An invitation lapses after 30 s.
        return within(27, lambda: set(others) & set(pool.seats())), f"the seats are {pool.seats()}"


main(scenario)
