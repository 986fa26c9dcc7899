#!/usr/bin/env python3
# Bug S2.
"""Three of the five coordinators stand still, and the machines of the other copyset restart, so that no member runs any more.
Two of those are destroyed. The last must hand its copies to a newcomer, and that to another, so that the job outlives all three."""
import sys

sys.dont_write_bytecode = True
from rig import OFTEN, Missed, expected, main, need, size, within

STEPS = 600


def scenario(pool):
    pool.found(5, slots=1)
    pool.add()
    need("six machines", lambda: len(pool.machines()) == 6)
    job = pool.run(6, STEPS, 10000, options=OFTEN)
    job.await_saved(6)
    seats, copysets = set(pool.seats()), job.copysets()
    off = max(copysets.values(), key=lambda three: len(three & seats))
    others = sorted(set(pool.alive) - off)
    ranks = [rank for rank, three in copysets.items() if three == set(others)]
    if len(off & seats) < 3 or not ranks:
        raise Missed("there are not two copysets, one with three seats")

    def gets_copies(name):
        images = lambda rank: [it for it in (pool.folder / name).glob(f"parcels/1-{rank}-*") if size(it) > 1 << 16]
        return within(60, lambda: all(map(images, ranks)))

    for name in off:
        pool.freeze(name)
    pool.crash(*others)
    for name in others:
        pool.start(name)
    for name in others[:2]:
        pool.destroy(name)
    if not gets_copies(pool.add()):
        return False, "the last copies stay on the machine that has restarted"
    second = pool.add()
    need("the second newcomer's disk", (pool.folder / second / "parcels").exists)
    pool.destroy(others[2])
    if not gets_copies(second):
        return False, "the last copies stay on the machine that cannot join"
    for name in off:
        pool.thaw(name)
    if job.wait(90) == 0 and job.text() == expected(6, STEPS):
        return True, "the job ended with the right bytes"
    return False, f"the job is {pool.job()}"


main(scenario)
