#!/usr/bin/env -S python3 -B
# Bug I142.
"""A library that was loaded by a relative name must serve another that needs it, after a `chdir`."""
from libc_results import check

check("needed")
