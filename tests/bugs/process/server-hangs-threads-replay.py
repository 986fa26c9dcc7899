#!/usr/bin/env python3
# Bug M711.
"""A thread's commands come in another order in a replay. A child that lives all along must not make that wait for good."""
import sys
sys.dont_write_bytecode = True
from lost_parent import *


def test(folder):
    found, said = disturbed(folder, "commands_beside_server")
    return found[:2] == (0, "([0, 0], 0)\n"), f"it gave {found}: {said[-200:]!r}"


main(test)
