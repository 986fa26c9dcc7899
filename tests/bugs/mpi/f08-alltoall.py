#!/usr/bin/env -S python3 -B
# Bug Q20.
"""On 17 ranks, `MPI_Alltoall` must fill a section that is contiguous on only some of them."""
from harness import MPIFORT, bug, build, holds, main, run


def test():
    job, code = run("-n", 17, build("f08-alltoall.f90", MPIFORT), seconds=120)
    if (code, job.last_line()) != (0, "0 wrong"):
        bug(f"it ends with {code}: {job.last_line()} {job.last_error()}")
    holds("every rank had the right result")


main(test)
