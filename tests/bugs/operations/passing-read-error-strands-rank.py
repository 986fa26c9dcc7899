#!/usr/bin/env python3
# Bug K160.
"""A rank loses its machine. Its holders' storage fails reads for a moment, just as the rank is fetched.
Both copies are sound, so the job must go on once they can be read again."""
import sys

sys.dont_write_bytecode = True
from reads import bad_reads
from rig import main, need, within

CONTROL = "--control" in sys.argv


def scenario(pool):
    pool.found(6, slots=1)
    need("five coordinators", lambda: len(pool.seats()) == 5)
    limit = ["--wait-for-copies", "10s"] * ("--limit" in sys.argv)
    job = pool.run(1, 10**9, 20000, "mem=2", options=["--checkpoint-every", "3s", *limit])
    job.await_saved(1)
    host = job.places()[0][0]
    holders = sorted(job.copysets()[0] - {host})
    with bad_reads([] if CONTROL else [pool.folder / name / "parcels" for name in holders]) as failed:
        pool.destroy(host)
        need("a failed read", lambda: failed or CONTROL)
        within(10, lambda: job.events("restored") or "with a copy" in str(pool.job()[1]))
    lines = job.lines()
    holds = within(25, lambda: job.lines() > lines + 100)
    copies = len(list(pool.folder.glob("m*/parcels/1-*")))
    return holds, f"after {len(failed)} failed reads the job is {pool.job()}, code {job.code()}, and {copies} parcels are left: {job.said(1)}"


main(scenario)
