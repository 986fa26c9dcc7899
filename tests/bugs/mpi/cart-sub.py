#!/usr/bin/env python3
# Bug B5.
"""MPI_Cart_sub that keeps no dimension must give each rank a communicator of its own."""
import sys

sys.dont_write_bytecode = True
from harness import MPICC, STANDARD_ABI, judge, main

main(lambda: judge("cart-sub.c", 3, MPICC, STANDARD_ABI))
