#!/usr/bin/env python3
# Bug M12.
"""A child that must run again may neither change a file twice nor read a later one, unless the job says so and fails."""
import sys
sys.dont_write_bytecode = True
from lost_parent import *


def test(folder):
    for case in ("shared", "stale", "appends"):
        found, said = disturbed(folder, case)
        if not (found[0] == 1 and "must run a child process again" in said and (found[2] or "").count("\n") <= 1
                or found == undisturbed(folder, case)):
            return False, f"{case} gave {found}: {said[-600:]}"
    return True, "each was right or stopped"


main(test)
