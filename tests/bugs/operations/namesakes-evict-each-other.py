#!/usr/bin/env python3
# Bug T8.
"""A machine is cut off, and replaced from a snapshot of its disk under the same name. When its link returns, one of the two must
be taken for a copy, so that both are members."""
import sys

sys.dont_write_bytecode = True
from rig import OFTEN, main, need, sh, within

RANKS = 6


def scenario(pool):
    pool.found(5, slots=1)
    need("five coordinators", lambda: len(pool.seats()) == 5)
    first = pool.add()
    need("a sixth machine", lambda: len(pool.machines()) == 6)
    job = pool.run(RANKS, 10**9, 50000, options=OFTEN)
    job.await_saved(RANKS)
    pool.cut(first)
    need("it to be given up", lambda: len(pool.machines()) == 5)
    clone = pool.wire()
    pool.freeze(first)
    sh("cp", "-a", pool.folder / first, pool.folder / clone)
    pool.thaw(first)
    pool.start(clone, called=first)
    need("the replacement to join", lambda: len(pool.machines()) == 6)
    pool.heal(first)
    if within(90, lambda: len(pool.machines()) == 7) and job.moves(60):
        return True, "both are members, and the job goes on"
    return False, f"after {len(job.events('lost'))} losses the pool has {len(pool.machines())} machines, and the job is {pool.job()}"


main(scenario)
