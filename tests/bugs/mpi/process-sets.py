#!/usr/bin/env python3
# Bug B16.
"""Fortran must count the process sets from 0."""
import sys

sys.dont_write_bytecode = True
from harness import MPIFORT, judge, main

main(lambda: judge("process-sets.f90", 1, MPIFORT))
