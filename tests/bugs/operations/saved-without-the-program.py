#!/usr/bin/env python3
# Bug K2.
"""Two of three disks have room for a rank's checkpoints, but not for its program. The rank must be called saved only once they
have both."""
import os
import sys

sys.dont_write_bytecode = True
from rig import OFTEN, main, need, sh, within

PROGRAM_BYTES = 250 << 20


def scenario(pool):
    for size in ("1G", "250M", "250M"):
        pool.tmpfs(pool.folder / pool.wire(), size)
    pool.found(3, slots=1)
    os.truncate(pool.build(), PROGRAM_BYTES)
    job = pool.run(1, 10**9, 50000, options=OFTEN)
    need("the rank to start", lambda: job.events("started"))
    need("a save or a pause", lambda: job.events("saved") or job.events("paused"))
    if job.events("saved"):
        return False, "the rank was saved at holders that lack its program"
    for name in ("m1", "m2"):
        sh("mount", "-o", "remount,size=1G", pool.folder / name)
    return bool(within(120, lambda: job.events("saved"))), f"with room for the program, the job is {pool.job()}"


main(scenario)
