#!/usr/bin/env python3
# Bug B11.
"""A successful MPI_Waitall must put MPI_SUCCESS in each status, as MPICH does."""
import sys

sys.dont_write_bytecode = True
from harness import judge, main

main(lambda: judge("waitall-error-field.c", 2))
