#!/usr/bin/env python3
# Bug M81. Expected to fail.
"""A time that is printed must replay, also after a wait for the clock that only the replay makes."""
import sys
sys.dont_write_bytecode = True
from added_readings import main, replay

main(lambda folder: replay(folder, "spin"))
