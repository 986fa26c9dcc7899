#!/usr/bin/env python3
# Bug M420.
"""Two threads' children write one file. A replay must not stop if those end in another order."""
import sys
sys.dont_write_bytecode = True
from lost_parent import *


def test(folder):
    found, said = disturbed(folder, "log_of_threads_children")
    return found[:3] == (0, "[0, 0]\n", None) and sorted(found[3].split()) == ["a", "b"], f"it gave {found}: {said[-200:]!r}"


main(test)
