#!/usr/bin/env python3
# Bug M81.
"""A time that is sent must replay, also after a loop on the clock that the replay has made seconds longer."""
import sys
sys.dont_write_bytecode = True
from late_helper import main, replay

main(lambda folder: replay(folder, "wait", 3000, "sends"))
