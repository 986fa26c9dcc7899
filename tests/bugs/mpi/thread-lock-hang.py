#!/usr/bin/env python3
# Bug M17.
"""No fault. A lock on one window is held back until its target has passed another thread's collective call on another."""
import sys

sys.dont_write_bytecode = True
from harness import *


def test():
    program = build("window-hangs.c")
    results = {mode: run("-n", 2, program, mode, seconds=20) for mode in ("fence", "create")}
    failed = {mode: "hangs" if code is None else code for mode, (job, code) in results.items() if (code, job.last_line()) != (0, "value 5")}
    if failed:
        bug(str(failed))
    holds("both programs ended with the right value")


main(test)
