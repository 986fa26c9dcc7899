#!/usr/bin/env python3
# Bug B23.
"""With mpif.h, MPI_Aint_add and MPI_Aint_diff must give all 64 bits."""
import sys

sys.dont_write_bytecode = True
from harness import MPIFORT, judge, main

main(lambda: judge("mpif-address-sum.f90", 1, MPIFORT))
