#!/usr/bin/env -S python3 -B
# Bug R41. Expected to fail.
"""A replay must go on with the same bytes, though it reads a changed file and appends to a temporary one without libc."""
import os
from pathlib import Path

os.execv(Path(__file__).with_name("replay-meets-raw-files.py"), [__file__, "goes-on"])
