#!/usr/bin/env python3
# Bug M50.
"""A rank that has used Python's forkserver must replay."""
import sys
sys.dont_write_bytecode = True
from lost_parent import *


def test(folder):
    found, said = disturbed(folder, "forkserver")
    return found[:2] == (0, "[1, 2]\n"), f"it gave {found}: {said[-300:]}"


main(test)
