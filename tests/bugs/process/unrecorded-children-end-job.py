#!/usr/bin/env python3
# Bug M51.
"""Children that no transcript covers must not cost a job whose rank replays, nor change a file twice."""
import sys
sys.dont_write_bytecode = True
from lost_parent import *


def test(folder):
    for case, right in {
        "other_channels": (0, "([b'a', b'b', b'c'], 0, 30)\n(True, 0)\n(0, 0, 'handled\\n')\n", None, "handled\n"),
        "workers": (0, "[0, 1, 2, 3]\n" * 2, "task\n" * 8, "the rank's\n"),
        "held_workers": (0, "[None, None]\n", "ended\n", "ended\n"),
    }.items():
        found, said = disturbed(folder, case)
        if found != right:
            return False, f"{case} gave {found} for {right}: {said[-600:]}"
    found, said = disturbed(folder, "left_running")
    return found[0] == 1 or found[::2] == (0, "begun\nended\n"), f"all were right, and left_running gave {found}"


main(test)
