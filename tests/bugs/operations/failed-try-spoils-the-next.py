#!/usr/bin/env python3
# Bug K141. Expected to fail.
"""A replay prints an error, and aborts at a step that the first run had passed. That line must not be published."""
import sys

sys.dont_write_bytecode = True
from fickle import replay_otherwise
from rig import main


def scenario(pool):
    pool.found(3)
    job = replay_otherwise(pool, "print")
    return "error" not in job.text(), f"the output ends with {job.text()[-60:]!r}"


main(scenario)
