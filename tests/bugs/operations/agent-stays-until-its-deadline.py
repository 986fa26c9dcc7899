#!/usr/bin/env python3
# Bug H900.
"""A job's only machine has a long notice, and its replacement comes late. The agent must still be there to hand the job over."""
import sys

sys.dont_write_bytecode = True
from rig import main, need, within


def scenario(pool):
    pool.found(1, options=["--grace-period", "5min"])
    job = pool.run(1, 10**9, 50000)
    need("the rank to start", job.places)
    pool.agents["m0"].terminate()
    if within(32, lambda: pool.agents["m0"].poll() is not None):
        return False, "the agent has ended with the job on its disk alone"
    pool.add()
    return bool(within(60, lambda: job.events("moved"))), "the rank is to move"


main(scenario)
