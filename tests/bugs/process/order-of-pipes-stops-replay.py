#!/usr/bin/env python3
# Bug M771.
"""Python watches a child's pipes by `epoll`. A replay must go on although they end in the other order."""
import sys
sys.dont_write_bytecode = True
from lost_parent import *


def test(folder):
    found, said = disturbed(folder, "pipes_end_in_either_order")
    return found[:2] == (0, "(0, True)\n"), f"it gave {found}: {said[-200:]!r}"


main(test)
