#!/usr/bin/env python3
# Bug M53.
"""A child's writes to its rank's open file must arrive in order and once, whether a replay skips the child or runs it again."""
import sys
sys.dont_write_bytecode = True
from lost_parent import *


def test(folder):
    for case, right in {"held_shared_log": "a\nA\nb\nB\n", "shared_log": "a\nA\nb\nB\nignored\n"}.items():
        found, said = disturbed(folder, case)
        if found != (0, "0\n", None, right):
            return False, f"{case} gave {found}: {said[-300:]}"
    return True, "both logs were right"


main(test)
