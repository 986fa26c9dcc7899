#!/usr/bin/env python3
# Bug B21. Expected to fail.
"""The first bytes of a class(t) array of an extended type must be those of its first element."""
import sys

sys.dont_write_bytecode = True
from harness import MPIFORT, judge, main

main(lambda: judge("f08-start-of-extended-type.f90", 1, MPIFORT))
