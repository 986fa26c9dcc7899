#!/usr/bin/env -S python3 -B
# Bug Z9.
"""A program built for Open MPI may give the root's own block to a gather or scatter, as it may there."""
from harness import OPEN_MPI, judge, main

main(lambda: judge("open-mpi-own-block.c", 3, OPEN_MPI))
