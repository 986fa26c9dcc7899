#!/usr/bin/env python3
# Bug M473.
"""A restored rank's files, commands and `getcwd` follow its renamed working directory. Nothing is in a removed one."""
import sys
sys.dont_write_bytecode = True
from unusual_calls import *


def test(folder):
    program = build(folder, "kernel_state.c", "-pthread")
    return min(replayed(folder, program, "entered", 111, checkpoints=True), undisturbed(folder, 1, {"entered-removed": 11}, program))


main(test)
