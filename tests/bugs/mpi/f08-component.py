#!/usr/bin/env python3
# Bug B18. Expected to fail.
"""A non-blocking receive must fill a component of an array of structures. gfortran passes a temporary copy."""
import sys

sys.dont_write_bytecode = True
from harness import MPIFORT, judge, main

main(lambda: judge("f08-component.f90", 1, MPIFORT))
