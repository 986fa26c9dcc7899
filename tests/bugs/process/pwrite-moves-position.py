#!/usr/bin/env python3
# Bug M651.
"""`pwrite` leaves the position alone, also in a file that is open for appending. No fault is injected."""
import sys
sys.dont_write_bytecode = True
from unusual_calls import *

main(lambda folder: undisturbed(folder, 1, {"position": 5}, build(folder, "moves_open_log.c")))
