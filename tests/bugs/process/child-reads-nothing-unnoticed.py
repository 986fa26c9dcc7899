#!/usr/bin/env python3
# Bug M53.
"""A file that is too large for a child must not give a wrong answer with code 0, nor harm a child that does not read it."""
import sys
sys.dont_write_bytecode = True
from lost_parent import *


def test(folder):
    code, printed, ran, _ = undisturbed(folder, "huge_nameless_input")
    return (code, printed, ran) in ((0, "5\n", "unread\n"), (1, "", "unread\n")), f"it gave {code, printed, ran}"


main(test)
