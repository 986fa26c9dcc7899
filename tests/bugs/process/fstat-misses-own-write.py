#!/usr/bin/env python3
# Bug M541.
"""`fstat` gives the time of the rank's own last write. No fault is injected."""
import sys
sys.dont_write_bytecode = True
from unusual_calls import *

main(lambda folder: undisturbed(folder, 1, {"own-time": 1}, build(folder, "kernel_state.c", "-pthread")))
