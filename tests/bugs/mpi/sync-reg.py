#!/usr/bin/env python3
# Bug B15.
"""MPI_F_sync_reg must change no memory."""
import sys

sys.dont_write_bytecode = True
from harness import MPIFORT, judge, main

main(lambda: judge("sync-reg.f90", 1, MPIFORT, "mpifort.mpich"))
