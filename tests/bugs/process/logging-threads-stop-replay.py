#!/usr/bin/env python3
# Bug M712. Expected to fail.
"""Two threads use Python's logging. A replay must go on although they come to its lock in another order."""
import sys
sys.dont_write_bytecode = True
from lost_parent import *


def test(folder):
    found, said = disturbed(folder, "logging_threads")
    return found[:2] == (0, "[None, None]\n"), f"it gave {found}: {said[-200:]!r}"


main(test)
