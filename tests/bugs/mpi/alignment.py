#!/usr/bin/env python3
# Bug B10.
"""MPI_Alloc_mem and MPI_Win_allocate must honour mpi_minimum_memory_alignment."""
import sys

sys.dont_write_bytecode = True
from harness import judge, main

main(lambda: judge("alignment.c", 1))
