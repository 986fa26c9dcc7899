#!/usr/bin/env python3
# Bug M471.
"""Calls that take the process's own id, or that of one of its processor clocks, must work after a restore."""
import sys
sys.dont_write_bytecode = True
from process_state import check

check("ids", "7")
