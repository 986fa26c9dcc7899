#!/usr/bin/env python3
# Bug M561.
"""A function that times itself must be given the same times, also if the replay calls it from another place."""
import sys
sys.dont_write_bytecode = True
from added_readings import main, replay

main(lambda folder: replay(folder, "moved"))
