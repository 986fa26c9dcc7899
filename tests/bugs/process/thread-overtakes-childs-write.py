#!/usr/bin/env python3
# Bug M53.
"""A child's line must precede what any thread of its rank writes afterwards. No fault is injected."""
import sys
sys.dont_write_bytecode = True
from lost_parent import *


def test(folder):
    found = undisturbed(folder, "log_of_two_threads")
    return found == (0, "0\n", None, "a\nA\n"), f"it gave {found}"


main(test)
