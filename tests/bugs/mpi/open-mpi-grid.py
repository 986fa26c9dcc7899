#!/usr/bin/env python3
# Bug C28.
"""A program for Open MPI gets MPICH's grids, so its ranks own other tiles than those whose files it has written there."""
import os
import sys

sys.dont_write_bytecode = True
from harness import OPEN_MPI, bug, build, cannot, holds, main, run

OF_OPEN_MPI = {64: "8x8", 72: "12x6", 180: "18x10", 240: "20x12", 288: "24x12"}


def test():
    os.environ["OMPI_CC"] = "gcc"
    job, code = run("-n", 1, build("open-mpi-grid.c", OPEN_MPI), *OF_OPEN_MPI)
    grids, expected = job.read("stdout").split(), list(OF_OPEN_MPI.values())
    if code != 0 or grids[:1] != expected[:1]:
        cannot(f"the job ends with {code} and prints {grids}: {job.last_error()}")
    if grids != expected:
        bug(f"the grids are {grids}, where Open MPI has {expected}")
    holds("the grids are Open MPI's")


main(test)
