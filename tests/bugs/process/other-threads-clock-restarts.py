#!/usr/bin/env python3
# Bug M543.
"""Another thread's processor clock must go on after a restore, by its old id and by a new one."""
import sys
sys.dont_write_bytecode = True
from unusual_calls import *

main(lambda folder: replayed(folder, build(folder, "kernel_state.c", "-pthread"), "others-clock", 11, checkpoints=True))
