#!/usr/bin/env python3
# Bug M42.
"""A program may execute itself again before MPI_Init, and keep a file open. No fault is injected."""
import sys
sys.dont_write_bytecode = True
from unusual_calls import *

main(lambda folder: undisturbed(folder, 1, {"again-open": 1}))
