#!/usr/bin/env python3
# Bug T101.
"""Without a majority, `status` and `jobs` may be out of date, so they must exit with 1 (P120)."""
import sys

sys.dont_write_bytecode = True
from rig import main, need


def scenario(pool):
    pool.found(3)
    need("three coordinators", lambda: len(pool.seats()) == 3)
    pool.cut("m1")
    pool.cut("m2")
    need("the majority to be missed", lambda: not pool.status()["majority"])
    codes = [pool.ask(verb).returncode for verb in ("status", "jobs")]
    return codes == [1, 1], f"the codes are {codes}"


main(scenario)
