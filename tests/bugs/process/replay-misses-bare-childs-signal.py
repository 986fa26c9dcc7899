#!/usr/bin/env python3
# Bug M51.
"""A replay must run the handler of a signal that a child without an environment has sent its rank."""
import sys
sys.dont_write_bytecode = True
from lost_parent import *


def test(folder):
    found, said = disturbed(folder, "handles_bare_signal")
    return found[:2] == (0, "[1]\n"), f"it gave {found}: {said[-200:]!r}"


main(test)
