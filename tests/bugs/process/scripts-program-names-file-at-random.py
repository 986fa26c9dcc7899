#!/usr/bin/env -S python3 -B
# Bug R41. Expected to fail.
"""A script's program that is first known by MPI_Init must be able to name a file at random before that."""
import os
from pathlib import Path

os.execv(Path(__file__).with_name("scripts-program-runs-twice.py"), [__file__, "goes-on"])
