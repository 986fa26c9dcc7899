#!/usr/bin/env python3
# Bug B17.
"""Open MPI's own types of split must give a communicator."""
import sys

sys.dont_write_bytecode = True
from harness import OPEN_MPI, judge, main

main(lambda: judge("split-by-host.c", 2, OPEN_MPI))
