#!/usr/bin/env -S python3 -B
# Bug I123. Expected to fail.
"""`rdtsc` must replay in code that is made at run time."""
from unrecorded import check

check("generated")
