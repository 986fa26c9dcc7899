#!/usr/bin/env python3
# Bug M40.
"""A shared mapping of a file shows what another rank wrote to it before a barrier. No fault is injected."""
import sys
sys.dont_write_bytecode = True
from unusual_calls import *

main(lambda folder: min(undisturbed(folder, 2, {"mapping": 2}), undisturbed(folder, 1, {"own-mapping": 23})))
