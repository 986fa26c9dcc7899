#!/usr/bin/env python3
# Bug M540.
"""Closing a duplicate releases a record lock, and `munmap` and `truncate` do not. No fault is injected."""
import sys
sys.dont_write_bytecode = True
from unusual_calls import *

main(lambda folder: undisturbed(folder, 2, {"duplicate": 0, "truncated": 1, "unmapped": 1},
                                build(folder, "kernel_state.c", "-pthread")))
