#!/usr/bin/env python3
# Bug M77.
"""In a replay too, a thread must not read an earlier time than one that another thread has shown it, however late it is."""
import sys
sys.dont_write_bytecode = True
from late_helper import main, replay

main(lambda folder: replay(folder, "order", 4000))
