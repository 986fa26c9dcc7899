#!/usr/bin/env python3
# Bug M80. Expected to fail.
"""A helper that waits for the clock only in a replay raises a time that was printed, and the job stops."""
import sys

sys.dont_write_bytecode = True
from clock_helper import replays
from harness import CannotRun, main


def test(folder):
    ends = replays(folder, ["races"])
    if any(end[1] == "went back" for end in ends.values()):
        raise CannotRun(f"worse, the clock went back: {ends}")
    return all(end[:2] == (0, "right") for end in ends.values()), str(ends)


main(test)
