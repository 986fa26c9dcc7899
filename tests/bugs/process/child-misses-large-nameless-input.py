#!/usr/bin/env python3
# Bug M53.
"""A child must read a large file without a name that its rank gives it as stdin. No fault is injected."""
import sys
sys.dont_write_bytecode = True
from lost_parent import *


def test(folder):
    found = undisturbed(folder, "large_nameless_input")
    return found[:2] == (0, "17000000\n"), f"it gave {found}"


main(test)
