#!/usr/bin/env -S python3 -B
# Bug L112.
"""A timer's signal must make none of a static child's calls on names fail."""
import os
import sys

os.execv(script := f"{sys.path[0]}/static-child-amid-its-children.py", [script, "-DALARMS"])
