#!/usr/bin/env python3
# Bug B1.
"""With `use mpi_f08`, any array section must serve as the buffer of any call, whether our `mpifort` or MPICH's built the program."""
import os
import sys

sys.dont_write_bytecode = True
from harness import BIN, bug, build, holds, main, run


def test():
    for seed, compiler in enumerate([os.path.join(BIN, "mpifort"), "mpifort.mpich"], 1):
        job, code = run("-n", 2 + seed, build("f08-sections.F90", compiler, "-ffree-line-length-none"), seed, 40, seconds=300)
        if (code, job.read("stdout")) != (0, "all is right\n"):
            bug(f"built by {compiler}, it ends with {code}: {job.last_line()} {job.last_error()}")
    holds("every call moved its section's elements, and no others")


main(test)
