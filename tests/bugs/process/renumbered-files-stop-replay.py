#!/usr/bin/env python3
# Bug M630.
"""A replay must skip a child although another thread has shifted the numbers of its pipes and files."""
import sys
sys.dont_write_bytecode = True
from lost_parent import *


def test(folder):
    found, said = disturbed(folder, "renumbered")
    return found == (0, "error\n\n", "once\n", None), f"it gave {found}: {said[-200:]!r}"


main(test)
