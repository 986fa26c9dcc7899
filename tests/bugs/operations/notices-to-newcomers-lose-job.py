#!/usr/bin/env python3
# Bug K11.
"""A pool of four loses two machines, and so its majority. The other two get a notice together, and must hand their copies on to
newcomers. Those get notices in turn, and are taken away as soon as their agents exit. After `rebuild` the job must go on.

With the argument `late` one machine replaces them, after their notices. With `rebuilt` the pool is rebuilt before that."""
import sys
import time

sys.dont_write_bytecode = True
from rig import OFTEN, main, need, within

RANKS, IS_LATE, IS_REBUILT = 4, "late" in sys.argv, "rebuilt" in sys.argv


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

    if not within(60, lambda: len(handed_on()) == RANKS):
        return False, f"the newcomers were given only ranks {sorted(handed_on())}"
    time.sleep(5)
    for name in ("m2", "m3"):
        pool.destroy(name)
    if IS_LATE:
        job.process.kill()

    def rebuild():
        need("rebuild to succeed", lambda: pool.ask("rebuild", "--destroyed", "m0,m1,m2,m3").returncode == 0)

    if not IS_LATE:
        for _ in newcomers:
            pool.add()
        time.sleep(15)
    for name in newcomers:
        pool.agents[name].terminate()
    if IS_LATE:
        if IS_REBUILT:
            rebuild()
        if within(8, lambda: all(pool.agents[name].poll() is not None for name in newcomers)):
            return False, "the agents that had the only copies have exited"
        pool.add()
    for name in newcomers:
        pool.agents[name].wait(150)
        pool.destroy(name)
    job.process.kill()
    if not IS_REBUILT:
        rebuild()
    again = pool.attach("--force", 1)
    return within(90, lambda: again.lines() > 100), f"with the second newcomers, the job is {pool.job()}"


main(scenario)
