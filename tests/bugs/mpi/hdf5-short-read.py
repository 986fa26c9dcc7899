#!/usr/bin/env -S python3 -B
# Bug Z8.
"""HDF5 reads a data set whose last rows are unwritten into an array with halos. That must harm no value, and other programs must get the true count."""
import subprocess

from harness import MPICC, MPICH_5, OPEN_MPI, bug, build, judge, main, run


def test():
    flags = subprocess.check_output(["pkg-config", "--cflags", "--libs-only-L", "hdf5-mpich"], text=True).split()
    program = build("hdf5-short-read.c", "mpicc.mpich", *flags, "-lhdf5")
    for ranks in 1, 3:
        job, code = run("-n", ranks, program, 10, seconds=120)
        if (code, job.last_line()) != (0, "0 written values are wrong, 0 halo cells are changed"):
            bug(f"on {ranks} ranks the code is {code}, and {job.last_line()}: {job.last_error()}")
    judge("short-read-count.c", 2, MPICC, MPICH_5, OPEN_MPI)


main(test)
