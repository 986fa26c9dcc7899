#!/usr/bin/env -S python3 -B
# Bug I148.
"""A process's first `longjmp` must keep `dlerror`."""
from libc_results import check

check("jump")
