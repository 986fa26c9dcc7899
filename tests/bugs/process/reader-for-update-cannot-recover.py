#!/usr/bin/env -S python3 -B
# Bug I147.
"""A rank that opens a finished table in /dev/shm for update, and only reads it, must outlive a kill."""
from shm_tables import check

check("updater")
