#!/usr/bin/env python3
# Bug B8.
"""Fortran 2008 must have the large-count forms of the file accesses and of MPI_Op_create."""
import sys

sys.dont_write_bytecode = True
from harness import MPIFORT, judge, main

main(lambda: judge("f08-large-counts.f90", 2, MPIFORT))
