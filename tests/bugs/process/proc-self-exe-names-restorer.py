#!/usr/bin/env python3
# Bug M14.
"""A restored rank must still find a file beside its program through /proc/self/exe."""
import sys
sys.dont_write_bytecode = True
from process_state import check

check("beside", "42")
