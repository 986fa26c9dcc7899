#!/usr/bin/env python3
# Bug K140. Expected to fail.
"""A rank and its receivers are killed, and the replay aborts at a step whose result has been printed. The job must halt."""
import sys

sys.dont_write_bytecode = True
from fickle import replay_otherwise
from rig import main


def scenario(pool):
    pool.found(3)
    job = replay_otherwise(pool, "abort", with_receivers=True)
    return job.code() == 69, f"code {job.code()}: {job.said()}"


main(scenario)
