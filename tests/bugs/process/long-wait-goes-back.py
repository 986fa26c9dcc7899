#!/usr/bin/env python3
# Bug M76.
"""A clock must not go back after a replay has waited seconds longer for another thread than the first run did."""
import sys
sys.dont_write_bytecode = True
from late_helper import main, replay

main(lambda folder: replay(folder, "wait", 3000))
