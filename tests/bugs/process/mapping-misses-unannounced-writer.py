#!/usr/bin/env python3
# Bug M40.
"""A shared mapping of a file shows what another rank wrote before it made a file to say so. No fault is injected."""
import sys
sys.dont_write_bytecode = True
from unusual_calls import *

main(lambda folder: undisturbed(folder, 2, {"flagged-writer": 2}))
