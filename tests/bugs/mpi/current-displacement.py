#!/usr/bin/env python3
# Bug B3.
"""MPI_DISPLACEMENT_CURRENT must work in each interface."""
import sys

sys.dont_write_bytecode = True
from harness import MPICC, OPEN_MPI, STANDARD_ABI, judge, main

main(lambda: judge("current-displacement.c", 2, MPICC, OPEN_MPI, STANDARD_ABI))
