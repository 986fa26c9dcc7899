#!/usr/bin/env python3
# Bug M76.
"""A wait for the clock that only a replay makes must end, and the clock must not go back after it."""
import sys
sys.dont_write_bytecode = True
from added_readings import main, replay

main(lambda folder: replay(folder, "back"))
