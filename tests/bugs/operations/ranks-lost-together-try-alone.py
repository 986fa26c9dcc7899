#!/usr/bin/env python3
# Bug K100. Expected to fail.
"""Two ranks are killed, and one's replay sends the other a longer message. The job halts. `attach` must have both try again."""
import sys

sys.dont_write_bytecode = True
from fickle import replay_otherwise
from rig import main, within


def scenario(pool):
    pool.found(3)
    replay_otherwise(pool, "size")
    again = pool.attach(1)
    within(60, lambda: again.lines() > 100 or again.code() is not None)
    return again.lines() > 100, f"the job is {pool.job()}"


main(scenario)
