#!/usr/bin/env python3
# Bug M4.
"""After one rank's system() has rewritten a file, and a barrier, another rank must read the new bytes. No fault is injected."""
import sys
sys.dont_write_bytecode = True
from shared_file_views import check

check("command", "1 2 3 4")
