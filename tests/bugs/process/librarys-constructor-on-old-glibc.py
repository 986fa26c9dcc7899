#!/usr/bin/env -S python3 -B
# Bug I165.
"""What a library's constructor appends is there once, on glibc 2.28 too."""
import os
import sys

os.execv(script := f"{sys.path[0]}/librarys-constructor-replays.py", [script, "old"])
