#!/usr/bin/env python3
# Bug M710.
# Needs idle cores, since a wait takes over a third of its limit beside others.
"""A thread runs one command again and again, and that holds the time. A replay must not wait at each start."""
import sys
sys.dont_write_bytecode = True
from lost_parent import *


def test(folder):
    found, said = disturbed(folder, "same_timed_command")
    return found[:2] == (0, "0\n"), f"it gave {found}: {said[-200:]!r}"


main(test)
