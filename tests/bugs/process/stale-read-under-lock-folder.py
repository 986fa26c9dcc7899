#!/usr/bin/env python3
# Bug M4.
"""Ranks that take turns by mkdir and rmdir must see what the last one wrote and synced. No fault is injected."""
import sys
sys.dont_write_bytecode = True
from shared_file_views import check

check("folder", "200")
