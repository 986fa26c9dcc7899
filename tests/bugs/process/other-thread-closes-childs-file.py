#!/usr/bin/env python3
# Bug M334.
"""A child's output must reach a file that another thread has closed, and a command has renamed. No fault is injected."""
import sys
sys.dont_write_bytecode = True
from lost_parent import *


def test(folder):
    found = outcome(Job(fresh(folder, "run"), "-n", 1, sys.executable, "-B", HERE / "moves_childs_output.py", "other_closer"))
    return found == (0, "", "late", ""), f"it gave {found}"


main(test)
