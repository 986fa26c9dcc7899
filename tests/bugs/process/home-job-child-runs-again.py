#!/usr/bin/env python3
# Bug X110.
"""In the home folder, where the agent makes a child's files, one that runs again is guarded as it is elsewhere."""
import sys
sys.dont_write_bytecode = True
from lost_parent import *


def test(folder):
    in_home = lambda case: disturbed(folder, case, env=dict.fromkeys(["HOME", "HOLDFAST_ALLOW_WRITE"], str(folder / case)))
    for case, right in {"workers": (0, "[0, 1, 2, 3]\n" * 2, "task\n" * 8, "the rank's\n"),
                        "appends_late": (0, "0\n", "ended\n", None)}.items():
        found, said = in_home(case)
        if found != right:
            return False, f"{case} gave {found} for {right}: {said[-600:]}"
    found, said = in_home("stale")
    return found[0] == 1 and "which it reads, has changed" in said, f"two were right, and stale gave {found}: {said[-300:]!r}"


main(test)
