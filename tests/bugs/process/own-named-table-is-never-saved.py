#!/usr/bin/env -S python3 -B
# Bug I149. Expected to fail.
"""A rank must be saved once it has only a read-only mapping of its own file in /dev/shm, although that keeps its name."""
import os
import sys

os.execv(script := f"{sys.path[0]}/own-table-is-never-saved.py", [script, "named"])
