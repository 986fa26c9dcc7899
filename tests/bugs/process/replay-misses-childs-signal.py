#!/usr/bin/env python3
# Bug M51. Expected to fail.
"""A replay must get the real-time signal that a child has sent its rank."""
import sys
sys.dont_write_bytecode = True
from lost_parent import *


def test(folder):
    found, said = disturbed(folder, "signalled")
    return found[:2] == (0, "(True, 0)\n"), f"it gave {found}: {said[-200:]!r}"


main(test)
