#!/usr/bin/env python3
# Bug M80.
"""In a replay too, the thread that uses MPI must not read an earlier time than one that a thread which does not has shown it."""
import sys
sys.dont_write_bytecode = True
from late_helper import main, replay

main(lambda folder: replay(folder, "unrecorded", 600))
