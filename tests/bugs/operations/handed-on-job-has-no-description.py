#!/usr/bin/env python3
# Bug K2.
"""A pool loses its majority, and its last machine hands the copies on to newcomers before it goes too. The user's program is
deleted. After `rebuild`, the job must go on from what the newcomers have."""
import sys

sys.dont_write_bytecode = True
from rig import OFTEN, expected, main, need, within

RANKS, STEPS = 2, 1000


def scenario(pool):
    pool.found(3)
    job = pool.run(RANKS, STEPS, 20000, options=OFTEN)
    job.await_saved(RANKS)
    for fault in (pool.cut, pool.destroy):
        for name in ("m0", "m1"):
            fault(name)
    newcomers = [pool.folder / pool.add() for _ in range(3)]
    need("the copies to be handed on",
         lambda: len({path.name.split("-")[1] for disk in newcomers for path in disk.glob("parcels/1-*")}) == RANKS)
    within(30, lambda: all(any(disk.glob("staged/*/ticker")) for disk in newcomers))
    job.wait(10)
    pool.destroy("m2")
    pool.build().unlink()
    need("rebuild to succeed", lambda: pool.ask("rebuild", "--destroyed", "m0,m1,m2").returncode == 0)
    launchers = [job] if job.moves(10) else [job, pool.attach("1")]
    right = expected(RANKS, STEPS)
    if launchers[-1].wait(120) == 0 and "".join(it.text() for it in launchers) == right:
        return True, "the job ended with the right bytes"
    return False, f"the job is {pool.job()}"


main(scenario)
