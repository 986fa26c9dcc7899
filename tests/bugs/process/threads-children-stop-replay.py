#!/usr/bin/env python3
# Bug M420.
"""Two threads each have a child that writes a file. A replay must not stop if those end in another order."""
import sys
sys.dont_write_bytecode = True
from lost_parent import *


def test(folder):
    found, said = disturbed(folder, "children_of_threads")
    return found == (0, "[0, 0]\n", "ran\n", "log\n"), f"it gave {found}: {said[-200:]!r}"


main(test)
