#!/usr/bin/env -S python3 -B
# Bug I145.
"""A second name of a plug-in must be forgotten once that is unloaded."""
from libc_results import check

check("alias")
