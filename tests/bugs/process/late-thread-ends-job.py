#!/usr/bin/env python3
# Bug M77.
"""A time that is sent must replay, although a thread that read the clock before it is seconds late."""
import sys
sys.dont_write_bytecode = True
from late_helper import main, replay

main(lambda folder: replay(folder, "order", 4000, "sends"))
