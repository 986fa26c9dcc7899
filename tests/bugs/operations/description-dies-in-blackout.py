#!/usr/bin/env python3
# Bug K3.
"""A job is launched while all disks are full. They are freed, the job is saved, and all agents restart together. The job must
go on by itself."""
import contextlib
import os
import sys

sys.dont_write_bytecode = True
from rig import OFTEN, expected, main, need

RANKS, STEPS = 3, 1000


def scenario(pool):
    for _ in range(3):
        pool.tmpfs(pool.folder / pool.wire(), "600M")
    pool.found(3, slots=1)
    pool.build()
    for name in pool.alive:
        room = os.statvfs(pool.folder / name)
        with open(pool.folder / name / "ballast", "ab", buffering=0) as ballast, contextlib.suppress(OSError):
            os.posix_fallocate(ballast.fileno(), 0, room.f_bavail * room.f_frsize - (1 << 20))
            while ballast.write(bytes(4096)):
                pass
    job = pool.run(RANKS, STEPS, 20000, options=OFTEN)
    need("the job to be accepted", lambda: job.events("accepted"))
    job.wait(5)
    for name in pool.alive:
        (pool.folder / name / "ballast").unlink()
    job.await_saved(RANKS)
    pool.crash(*pool.alive)
    for name in pool.alive:
        pool.start(name)
    if job.wait(150) == 0 and job.text() == expected(RANKS, STEPS):
        return True, "the job ended with the right bytes"
    return False, f"the job is {pool.job()}"


main(scenario)
