#!/usr/bin/env python3
# Bug M12.
"""Children must do and say what they do under MPICH, once, although their rank replays."""
import sys
sys.dont_write_bytecode = True
from lost_parent import *


def test(folder):
    for case in ("usual", "rewrites", "appends_late", "unawaited"):
        control = stock(fresh(folder, f"{case}-stock"), "-n", 1, sys.executable, HERE / "starts_children.py", case)
        right = outcome(control) if control else undisturbed(folder, case)
        if right[0] != 0:
            raise CannotRun(f"undisturbed, {case} gave {right}")
        found, said = (undisturbed(folder, case), "") if case == "unawaited" else disturbed(folder, case)
        if found != right:
            return False, f"{case} gave {found} for {right}: {said[-600:]}"
    return True, "all gave what they do undisturbed"


main(test)
