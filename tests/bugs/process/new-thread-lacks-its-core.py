#!/usr/bin/env python3
# Bug M43.
"""A restored rank can start a thread that it binds to a core of its first machine, also where there is no such core."""
import sys
sys.dont_write_bytecode = True
from unusual_calls import *

main(lambda folder: replayed(folder, build(folder, "binds_new_thread.c", "-pthread"), "bound", 1, checkpoints=True))
