#!/usr/bin/env python3
# Bug M6.
"""A restored rank's stack must still grow, although madvise or mlock had split its mapping."""
import sys
sys.dont_write_bytecode = True
from process_state import check

check("stack", "61")
