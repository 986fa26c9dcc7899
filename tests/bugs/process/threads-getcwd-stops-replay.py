#!/usr/bin/env python3
# Bug M580.
"""A rank that has entered a folder must replay, however often another thread has called `getcwd`."""
import sys
sys.dont_write_bytecode = True
from unusual_calls import *

main(lambda folder: replayed(folder, build(folder, "kernel_state.c", "-pthread"), "thread-asks", 1))
