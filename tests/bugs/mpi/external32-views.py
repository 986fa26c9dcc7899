#!/usr/bin/env python3
# Bug B2.
"""Random external32 views of MPI_LONG must put each number where the standard does."""
import sys

sys.dont_write_bytecode = True
from harness import judge, main

main(lambda: judge("external32-views.c", 1))
