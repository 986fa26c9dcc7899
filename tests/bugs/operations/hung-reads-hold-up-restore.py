#!/usr/bin/env python3
# Bug T160. Expected to fail.
"""A lost rank is restored on one of its holders, whose disk does not complete reads. The other holder's copy must be used."""
import sys

sys.dont_write_bytecode = True
from reads import bad_reads
from rig import main, need, within

CONTROL = "--control" in sys.argv


def scenario(pool):
    pool.found(3, slots=2)
    need("three coordinators", lambda: len(pool.seats()) == 3)
    job = pool.run(6, 10**9, 20000, options=["--checkpoint-every", "4s"])
    job.await_saved(6)
    with bad_reads([] if CONTROL else [pool.folder / "m1/parcels"], hang=True) as hung:
        pool.destroy("m0")
        need("the loss", lambda: job.events("lost"))
        pool.add(), pool.add()
        lines = job.lines()
        holds = within(90 if "--long" in sys.argv else 25, lambda: job.lines() > lines + 100)
        return holds, f"{len(hung)} reads hang on m1, and the job is {pool.job()}"


main(scenario)
