#!/usr/bin/env python3
# Bug B7.
"""The logicals of each size must work, and a type that Holdfast lacks must be refused by name."""
import sys

sys.dont_write_bytecode = True
from harness import MPICH_5, OPEN_MPI, STANDARD_ABI, judge, main

main(lambda: judge("optional-types.c", 2, MPICH_5, OPEN_MPI, STANDARD_ABI))
