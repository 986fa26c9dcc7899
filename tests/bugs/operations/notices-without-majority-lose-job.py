#!/usr/bin/env python3
# Bug K11.
"""A pool of four loses two machines, and so its majority. The other two get a notice together, and must hand their copies on to
newcomers."""
import sys
import time

sys.dont_write_bytecode = True
from rig import OFTEN, main, need, within

RANKS = 4


def scenario(pool):
    pool.found(RANKS, slots=1)
    job = pool.run(RANKS, 10**9, 20000, options=OFTEN)
    job.await_saved(RANKS)
    need("four coordinators", lambda: len(pool.seats()) == 4)
    for fault in (pool.cut, pool.destroy):
        for name in ("m0", "m1"):
            fault(name)
    newcomers = [pool.add() for _ in range(3)]
    time.sleep(10)
    for name in ("m2", "m3"):
        pool.agents[name].terminate()

    def handed_on():
        disks = [pool.folder / name for name in newcomers if any((pool.folder / name).glob("staged/*/ticker"))]
        return {path.name.split("-")[1] for disk in disks for path in disk.glob("parcels/1-*")}

    return within(60, lambda: len(handed_on()) == RANKS), f"the newcomers were given ranks {sorted(handed_on())}"


main(scenario)
