#!/usr/bin/env -S python3 -B
# Bug I143. Expected to fail.
"""A rank must outlive a kill although it maps its neighbour's table in /dev/shm, which has lost its name."""
from shm_tables import check

check("reader")
