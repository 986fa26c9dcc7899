#!/usr/bin/env python3
# Bug M42. Expected to fail.
"""A command gets its rank's environment, a child its open file, and a program may execute itself again. No fault is injected."""
import sys
sys.dont_write_bytecode = True
from unusual_calls import *

main(lambda folder: undisturbed(folder, 1, {"environment": 5, "child-input": 5, "again": 1}))
