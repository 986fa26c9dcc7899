#!/usr/bin/env python3
# Bug K16.
"""A pool of three loses a machine. Just after its rank is restored, the other two go down, and only one comes back.
It has every rank's checkpoint, so after `rebuild` the job must go on."""
import sys
import time

sys.dont_write_bytecode = True
from rig import main, need, within


def scenario(pool):
    pool.found(3, slots=1)
    job = pool.run(3, 10**9, 20000, options=["--checkpoint-every", "10s"])
    job.await_saved(3)
    time.sleep(2)
    pool.destroy("m0")
    need("the restore", lambda: job.events("restored"))
    time.sleep(0.2)
    pool.crash("m1", "m2")
    pool.destroy("m1")
    job.process.kill()
    pool.start("m2")
    need("rebuild to succeed", lambda: any(pool.ask("rebuild", "--destroyed", it).returncode == 0 for it in ("m0,m1", "m1")))
    pool.add()
    pool.add()
    again = pool.attach("--force", 1)
    return within(60, lambda: again.lines() > 100), f"the job is {pool.job()}: {again.said(1)}"


main(scenario)
