#!/usr/bin/env -S python3 -B
# Bug Z7.
"""A `__float128` has no datatype in C. It must arrive whole as `MPI_LONG_DOUBLE`. MPICH does that for datatypes without gaps."""
from harness import judge, main

main(lambda: judge("quad-as-long-double.c", 3))
