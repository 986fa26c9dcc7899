#!/usr/bin/env python3
# Bug M18.
"""No fault. Two arguments that the layer for Open MPI's programs does not convert."""
import sys

sys.dont_write_bytecode = True
from harness import *


def test():
    libraries = os.path.join(os.path.dirname(os.path.dirname(HOLDFAST)), "lib")
    source, program = os.path.join(HERE, "open-mpi-layer.c"), os.path.abspath("open-mpi-layer")
    if subprocess.run(["gcc", "-w", "-fPIC", source, "-o", program, f"-L{libraries}", f"-Wl,-rpath,{libraries}", "-l:libmpi.so.40"]).returncode:
        cannot("the program does not compile")
    jobs = [run("-n", 1, program, mode, seconds=30)[0] for mode in ("graph", "name")]
    failed = [job.last_line() or job.last_error() for job in jobs if job.last_line() != "right"]
    if failed:
        bug("; ".join(failed))
    holds("both calls behave as in Open MPI")


main(test)
