#!/usr/bin/env python3
# Bug B22.
"""An error without an object must reach the handler of MPI_COMM_SELF, or the one that the call is given."""
import sys

sys.dont_write_bytecode = True
from harness import MPICC, STANDARD_ABI, judge, main

main(lambda: judge("error-without-object.c", 1, MPICC, STANDARD_ABI))
