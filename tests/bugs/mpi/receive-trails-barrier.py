#!/usr/bin/env -S python3 -B
# Bug B180. Expected to fail.
"""A message for a receive that nobody waits for may come after a barrier that its sender has begun later. It shows in a share of runs."""
from harness import judge, main

main(lambda: judge("receive-trails-barrier.c", 12))
