#!/usr/bin/env python3
# Bug I13.
"""What a rank appends to a file from openat2 must be there once."""
import sys

sys.dont_write_bytecode = True
from newer_calls import check

check(["openat2", "beneath"])
