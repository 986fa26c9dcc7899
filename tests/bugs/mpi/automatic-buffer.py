#!/usr/bin/env python3
# Bug B9.
"""With MPI_BUFFER_AUTOMATIC attached, a buffered send must work."""
import sys

sys.dont_write_bytecode = True
from harness import MPICH_5, STANDARD_ABI, judge, main

main(lambda: judge("automatic-buffer.c", 2, MPICH_5, STANDARD_ABI))
