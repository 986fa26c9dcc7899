#!/usr/bin/env python3
# Bug K102.
"""Several agents have one name, as they do by default on one computer. Once `drain` says that it has left, all must have."""
import sys

sys.dont_write_bytecode = True
from rig import main, need


def scenario(pool):
    pool.found(1, options=["--patience", "10s"])
    for _ in range(2):
        pool.add(called="twin")
    need("three coordinators", lambda: len(pool.seats()) == 3)
    drained = pool.ask("drain", "twin")
    pool.alive = ["m0"]
    left = [machine["name"] for machine in need("the pool", pool.machines)]
    return drained.returncode == 0 and left == ["m0"], f"{left} are left: {drained.stderr.strip()}"


main(scenario)
