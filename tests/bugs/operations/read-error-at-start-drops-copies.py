#!/usr/bin/env python3
# Bug K161.
"""A rank's machine and one holder are destroyed, and the other holder restarts. One read of its records fails as its agent starts.
The disk is sound, so the job must go on, at the latest after that agent has been started again."""
import sys
import time

sys.dont_write_bytecode = True
from reads import bad_reads
from rig import main, need, within

CONTROL = "--control" in sys.argv


def scenario(pool):
    pool.found(5, slots=0)
    need("five coordinators", lambda: len(pool.seats()) == 5)
    pool.slots = 1
    pool.add(), pool.add()
    need("all machines", lambda: len(pool.machines()) == 7)
    job = pool.run(1, 10**9, 20000, "mem=2", options=["--checkpoint-every", "3s"])
    job.await_saved(1)
    host = job.places()[0][0]
    last, other = sorted(job.copysets()[0] - {host})
    pool.crash(host, last, other)
    pool.destroy(other)
    pool.destroy(host)
    with bad_reads([] if CONTROL else [pool.folder / last / "records"]) as failed:
        pool.start(last)
        need("a failed read", lambda: failed or CONTROL)
    time.sleep(1)
    lines = job.lines()
    if not within(10, lambda: job.lines() > lines + 100):
        pool.crash(last)
        pool.start(last)
    holds = within(20, lambda: job.lines() > lines + 100)
    aside = [path.name for path in (pool.folder / last).glob("set-aside/*/*")]
    return holds, f"after {len(failed)} failed reads the job is {pool.job()}, and {last} has set aside {aside}"


main(scenario)
