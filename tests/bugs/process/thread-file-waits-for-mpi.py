#!/usr/bin/env python3
# Bug M44.
"""A second thread can make a file while the first waits in MPI for the rank that waits for that file. No fault is injected."""
import sys
sys.dont_write_bytecode = True
from unusual_calls import *

main(lambda folder: undisturbed(folder, 2, {"thread-file": 1}))
