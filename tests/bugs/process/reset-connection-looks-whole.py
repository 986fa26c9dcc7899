#!/usr/bin/env -S python3 -B
# Bug I146.
"""A reset amid `MSG_WAITALL` must reach the program."""
from libc_results import check

check("reset")
