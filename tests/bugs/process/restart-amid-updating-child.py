#!/usr/bin/env python3
# Bug L400.
"""A child opens its input for update, as Fortran does, and the job appends to that, or renames it, after the set. A restart must go on."""
import sys
sys.dont_write_bytecode = True
from amid_child import *

main(lambda folder: check(folder, [(way, UPDATES) for way in ("append", "command", "move")]))
