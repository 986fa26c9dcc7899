#!/usr/bin/env python3
# Bug M7.
"""A page that was written in a private mapping must show the file again after MADV_DONTNEED, also in a restored rank."""
import sys
sys.dont_write_bytecode = True
from process_state import check

check("discarded", "7")
