#!/usr/bin/env python3
# Bug M11.
"""Ranks that add to a counter under flock must not lose updates. No fault is injected."""
import sys
sys.dont_write_bytecode = True
from shared_file_views import check

check("flock", "200")
