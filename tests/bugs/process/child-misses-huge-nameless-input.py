#!/usr/bin/env python3
# Bug M53. Expected to fail.
"""A child must read a file without a name of any size. No fault is injected."""
import sys
sys.dont_write_bytecode = True
from lost_parent import *


def test(folder):
    found = undisturbed(folder, "huge_nameless_input")
    return found[:2] == (0, "5\n"), f"it gave {found}"


main(test)
