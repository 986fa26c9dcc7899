#!/usr/bin/env python3
# Bug R40.
"""The program that a script starts is rebuilt before the first checkpoint. A replay must run the old one."""
import sys
sys.dont_write_bytecode = True
from unusual_calls import *


def test(folder):
    script = folder / "run.sh"
    script.write_text(f'#!/bin/sh\nexec {compile_cases(folder)} "$@"\n')
    script.chmod(0o755)
    return replayed(folder, script, "version", 1, meanwhile=lambda: compile_cases(folder, "-DVERSION=2"))


main(test)
