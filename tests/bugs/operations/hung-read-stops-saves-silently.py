#!/usr/bin/env python3
# Bug T161.
"""A holder's disk takes writes, but does not complete reads. The job must go on being saved, or say `paused`."""
import sys
import time

sys.dont_write_bytecode = True
from reads import bad_reads
from rig import OFTEN, main, need, note, within

CONTROL = "--control" in sys.argv


def scenario(pool):
    pool.found(5, slots=1)
    job = pool.run(2, 10**9, 5000, "mem=8", "msg=100000", options=[*OFTEN, "--log-budget", "16M", "--log-disk", "16M"])
    job.await_saved(2)
    sick = min(job.copysets()[0] - {machine for machine, _ in job.places().values()})
    with bad_reads([] if CONTROL else [pool.folder / sick / "parcels"], hang=True) as hung:
        need("a hung read", lambda: hung or CONTROL)
        since = time.time()

        def is_saved_or_paused():
            return sum(event["time"] > since for event in job.events("saved") if event["rank"] == 0) > 2 or pool.job()[0] == "paused"

        holds = within(100 if "--long" in sys.argv else 28, is_saved_or_paused)
        note(job.said(6))
        still = time.time() - job.out.stat().st_mtime
        return holds, f"after {time.time() - since:.0f} s of hung reads on {sick} the job is {pool.job()}, and has stood still for {still:.0f} s"


main(scenario)
