#!/usr/bin/env python3
# Bug M581.
"""`..` leads out of a working directory that has been removed. No fault is injected."""
import sys
sys.dont_write_bytecode = True
from unusual_calls import *

main(lambda folder: undisturbed(folder, 1, {"left-removed": 11}, build(folder, "kernel_state.c", "-pthread")))
