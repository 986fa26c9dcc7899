#!/usr/bin/env python3
# Bug M80.
"""Holding a helper's clock in a replay must neither stop a job whose helper only watches it, nor end a wait early."""
import sys

sys.dont_write_bytecode = True
from clock_helper import replays
from harness import main


def test(folder):
    ends = replays(folder, ["spins", "waits", "watches"])
    return all(end[:2] == (0, "right") for end in ends.values()), str(ends)


main(test)
