#!/usr/bin/env python3
# Bug M53. Expected to fail.
"""A child logs the time to a file that a thread writes too. The job must outlive the loss of the rank while that child runs."""
import sys
sys.dont_write_bytecode = True
from lost_parent import *


def test(folder):
    found, said = disturbed(folder, "timed_child_beside_thread")
    return found[:2] == (0, "0\n"), f"it gave {found}: {said[-200:]!r}"


main(test)
