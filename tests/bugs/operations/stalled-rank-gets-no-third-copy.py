#!/usr/bin/env -S unshare --mount python3 -B
# Bug K103. Expected to fail.
"""One disk hangs, and a rank that has no copy there loses its machine. It must get a third copy on a sound disk.
With --control no disk hangs."""
import contextlib
import sys

from hanging import give_disk, hung_disk
from rig import OFTEN, Missed, main, need, within


def scenario(pool):
    for index in range(6):
        give_disk(pool, f"m{index}")
    pool.found(6, slots=1, options=["--patience", "3s"])
    need("five coordinators", lambda: len(pool.seats()) == 5, 10)
    job = pool.run(6, 10**9, 50000, program="chain", options=OFTEN)
    job.await_saved(6)
    sick = max(set(pool.alive) - job.copysets()[0])

    def copies():
        return [name for name in pool.alive if name != sick and any((pool.folder / name).glob("parcels/1-0-*"))]

    with contextlib.ExitStack() as faults:
        if "--control" not in sys.argv:
            faults.enter_context(hung_disk(pool, sick))
            need("the pause", lambda: pool.job()[0] == "paused", 15)
        pool.destroy(job.places()[0][0])
        if not within(15, lambda: len(copies()) >= 3) and sick not in str(pool.job()):
            raise Missed(pool.job())
        return len(copies()) >= 3, f"rank 0 has copies on {copies()}, and the job is {pool.job()}"


main(scenario)
