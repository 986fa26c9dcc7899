#!/usr/bin/env -S python3 -B
# Bug I122.
"""After a `longjmp` out of a callback, the library must still keep off the program's stack."""
from unrecorded import check

check("longjmp")
