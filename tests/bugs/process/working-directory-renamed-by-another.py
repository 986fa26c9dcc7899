#!/usr/bin/env python3
# Bug M473.
"""A rank's working directory must follow when another rank renames it. No fault is injected."""
import sys
sys.dont_write_bytecode = True
from unusual_calls import *

main(lambda folder: undisturbed(folder, 2, {"renamed-by-another": 3}))
