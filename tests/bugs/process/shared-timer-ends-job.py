#!/usr/bin/env python3
# Bug M79. Expected to fail.
"""A time that is sent must replay, also if it comes from a function that a wait for another thread has called more often."""
import sys
sys.dont_write_bytecode = True
from late_helper import main, replay

main(lambda folder: replay(folder, "timer", 200))
