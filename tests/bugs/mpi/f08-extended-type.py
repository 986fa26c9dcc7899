#!/usr/bin/env python3
# Bug B21.
"""A class(t) array of an extended type must be sent whole as bytes."""
import sys

sys.dont_write_bytecode = True
from harness import MPIFORT, judge, main

main(lambda: judge("f08-extended-type.f90", 1, MPIFORT))
