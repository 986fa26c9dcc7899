#!/usr/bin/env python3
# Bug I16.
"""MADV_WIPEONFORK must outlast a restore."""
import sys

sys.dont_write_bytecode = True
from rare_state import check

check("advice")
