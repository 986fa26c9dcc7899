#!/usr/bin/env python3
# Bug M53.
"""Any thread must find what a running child has written, under any name, and so must a replay."""
import sys
sys.dont_write_bytecode = True
from lost_parent import *


def test(folder):
    found, said = disturbed(folder, "log_in_turns")
    return found == (0, "(2, 0)\n(2, 0)\n(2, 0)\n", None, "a\nb\na\nA\nb\na\nB\nb\n"), f"it gave {found}: {said[-200:]!r}"


main(test)
