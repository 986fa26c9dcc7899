#!/usr/bin/env -S python3 -B
# Bug Z5.
"""An operation of the program's own gets the whole vector, as under MPICH, so it may treat bytes as records."""
from harness import judge, main

main(lambda: judge("user-operation-whole.c", 5))
