#!/usr/bin/env python3
# Bug M4.
"""After an append to a file that ranks share in turn, ftell must give the end of that record. No fault is injected."""
import sys
sys.dont_write_bytecode = True
from shared_file_views import check

check("append", "10 20 30 40 50 60 70 80")
