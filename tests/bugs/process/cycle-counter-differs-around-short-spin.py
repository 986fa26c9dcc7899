#!/usr/bin/env -S python3 -B
# Bug I9. Expected to fail.
"""`rdtsc` must replay in a loop whose short spinning waits read it a varying number of times."""
from unrecorded import check

check("spin")
