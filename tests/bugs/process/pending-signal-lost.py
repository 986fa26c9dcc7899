#!/usr/bin/env python3
# Bug M14.
"""A signal that is blocked and pending at a checkpoint must still be delivered after a restore."""
import sys
sys.dont_write_bytecode = True
from process_state import check

check("pending", "1")
