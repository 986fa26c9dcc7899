#!/usr/bin/env python3
# Bug I11.
"""A signal that the first thread has recorded must be handled by that thread."""
import sys

sys.dont_write_bytecode = True
from team_flag import check

check("usr1", "active", 40)
