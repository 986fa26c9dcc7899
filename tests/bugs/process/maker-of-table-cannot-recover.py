#!/usr/bin/env -S python3 -B
# Bug I144.
"""A rank must outlive a kill although a neighbour has read its segment, which both have unmapped and removed."""
from shm_tables import check

check("maker")
