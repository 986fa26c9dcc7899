#!/usr/bin/env python3
# Bug M42.
"""A command gets its rank's environment, and a child its open file. No fault is injected."""
import sys
sys.dont_write_bytecode = True
from unusual_calls import *

main(lambda folder: undisturbed(folder, 1, {"environment": 5, "child-input": 5}))
