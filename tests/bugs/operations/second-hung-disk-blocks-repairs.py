#!/usr/bin/env -S unshare --mount python3 -B
# Bug K104. Expected to fail.
"""The job pauses for one hung disk, and a spare's hangs too. Two ranks that hold each other's copies, and have none on either, are lost.
Each must get a second copy on a sound disk. With --control the spare's disk is sound."""
import contextlib
import sys

from hanging import give_disk, hung_disk
from rig import OFTEN, Missed, main, need, within


def scenario(pool):
    sick, spare = "m5", "m6"
    give_disk(pool, sick), give_disk(pool, spare)
    pool.found(5, slots=1, options=["--patience", "3s"])
    need("five coordinators", lambda: len(pool.seats()) == 5, 10)
    pool.add()
    need(sick, lambda: len(pool.machines()) == 6, 5)
    job = pool.run(6, 10**9, 50000, program="chain", options=OFTEN)
    job.await_saved(6)
    machines = next(it for it in job.copysets().values() if sick not in it)
    ranks = [rank for rank, it in job.copysets().items() if it == machines][:2]
    hung = [sick] if "--control" in sys.argv else [sick, spare]

    def copies():
        sound = [pool.folder / name for name in pool.alive if name not in hung]
        return {rank: sum(any(disk.glob(f"parcels/1-{rank}-*")) for disk in sound) for rank in ranks}

    with contextlib.ExitStack() as faults:
        faults.enter_context(hung_disk(pool, sick))
        pool.add()
        need(spare, lambda: len(pool.machines()) == 7, 5)
        if spare in hung:
            faults.enter_context(hung_disk(pool, spare))
        need("the pause", lambda: pool.job()[0] == "paused", 15)
        for name in [job.places()[rank][0] for rank in ranks]:
            pool.destroy(name)
        if not within(15, lambda: min(copies().values()) >= 2) and not pool.status()["majority"]:
            raise Missed("the majority is lost")
        return min(copies().values()) >= 2, f"the ranks' sound copies are {copies()}, and the job is {pool.job()}"


main(scenario)
