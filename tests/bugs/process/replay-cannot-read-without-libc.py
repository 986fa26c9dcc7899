#!/usr/bin/env -S python3 -B
# Bug R41. Expected to fail.
"""A replay must read what its first run has read, also without libc."""
import os
from pathlib import Path

os.execv(Path(__file__).with_name("replay-of-calls-without-libc.py"), [__file__, "goes-on"])
