#!/usr/bin/env -S unshare --mount python3 -B
# Bug K104. Expected to fail.
"""The job pauses for one hung disk, and a spare's hangs too. A rank that has no copy on either loses its machine and a holder.
It must get a second copy on a sound disk. With --control the spare's disk is sound."""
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
    rank, machines = next(it for it in job.copysets().items() if sick not in it[1])
    hung = [sick] if "--control" in sys.argv else [sick, spare]

    def copies():
        return [name for name in pool.alive if name not in hung and any((pool.folder / name).glob(f"parcels/1-{rank}-*"))]

    with contextlib.ExitStack() as faults:
        faults.enter_context(hung_disk(pool, sick))
        pool.add()
        need(spare, lambda: len(pool.machines()) == 7, 5)
        if spare in hung:
            faults.enter_context(hung_disk(pool, spare))
        need("the pause", lambda: pool.job()[0] == "paused", 15)
        for name in sorted(machines, key=lambda name: name != job.places()[rank][0])[:2]:
            pool.destroy(name)
        if not within(15, lambda: len(copies()) >= 2) and not pool.status()["majority"]:
            raise Missed("the majority is lost")
        return len(copies()) >= 2, f"rank {rank} has copies on {copies()}, and the job is {pool.job()}"


main(scenario)
