#!/usr/bin/env python3
# Bug M79. Expected to fail.
"""Times that are printed must replay, also if the replay first calls their timer from two places that the first run did not."""
import sys
sys.dont_write_bytecode = True
from added_readings import main, replay

main(lambda folder: replay(folder, "callers"))
