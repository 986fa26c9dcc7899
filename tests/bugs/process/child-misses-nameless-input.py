#!/usr/bin/env python3
# Bug M53.
"""A child must read a file without a name that its rank gives it as stdin. No fault is injected."""
import sys
sys.dont_write_bytecode = True
from lost_parent import *


def test(folder):
    found = undisturbed(folder, "nameless_input")
    return found[:2] == (0, "b'input'\n"), f"it gave {found}"


main(test)
