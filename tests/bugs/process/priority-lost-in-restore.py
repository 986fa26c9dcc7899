#!/usr/bin/env python3
# Bug M761.
"""A rank's nice value, scheduling policy and hard limits must be after a restore as it has set them."""
import sys
sys.dont_write_bytecode = True
from process_state import check

check("lowered", "3")
