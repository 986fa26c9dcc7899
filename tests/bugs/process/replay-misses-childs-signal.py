#!/usr/bin/env python3
# Bug M51.
"""A replay must get the signals that its rank has blocked, and that children have sent it."""
import sys
sys.dont_write_bytecode = True
from lost_parent import *


def test(folder):
    found, said = disturbed(folder, "signalled")
    return found[:2] == (0, "(True, 0)\nTrue\n"), f"it gave {found}: {said[-200:]!r}"


main(test)
