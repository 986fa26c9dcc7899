#!/usr/bin/env -S python3 -B
# Bug Q21.
"""Threads may ask for the sizes of datatypes, groups and grids at once, whatever the thread level. Without the fix it is a race."""
from harness import judge, main

main(lambda: judge("threads-ask.c", 1))
