#!/usr/bin/env -S python3 -B
# Bug I140.
"""A replay may make more calls of `shm_open` that fail."""
from shm_tables import check

check("exclusive")
