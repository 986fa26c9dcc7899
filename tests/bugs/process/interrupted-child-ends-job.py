#!/usr/bin/env python3
# Bug M12. Expected to fail.
"""A job must go on although a rank is lost while its child, which appends to a file, is running."""
import sys
sys.dont_write_bytecode = True
from lost_parent import *


def test(folder):
    found, said = disturbed(folder, "appends")
    return found == (0, "0\n", "begun\n", None), f"it gave {found}: {said[-300:]}"


main(test)
