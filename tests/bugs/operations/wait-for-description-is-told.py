#!/usr/bin/env python3
# Bug K2.
"""After a blackout no disk has a job's staged files. The job must say what it waits for, and go on when one has them again."""
import shutil
import sys

sys.dont_write_bytecode = True
from rig import OFTEN, expected, main, need, within

RANKS, STEPS = 3, 500


def scenario(pool):
    pool.found(3, slots=1)
    need("three coordinators", lambda: len(pool.seats()) == 3)
    job = pool.run(RANKS, STEPS, 20000, options=OFTEN)
    job.await_saved(RANKS)
    pool.crash(*pool.alive)
    for name in pool.alive:
        (pool.folder / name / "staged").rename(pool.folder / f"staged-{name}")
        pool.start(name)
    if not within(50, lambda: "description and program" in (pool.job()[1] or "")):
        return False, f"the job is {pool.job()}"
    shutil.rmtree(pool.folder / "m0/staged", ignore_errors=True)
    (pool.folder / "staged-m0").rename(pool.folder / "m0/staged")
    return job.wait(120) == 0 and job.text() == expected(RANKS, STEPS), f"it said so, and is now {pool.job()}"


main(scenario)
