#!/usr/bin/env python3
# Bug M335.
"""As under MPICH, a child must finish although its rank exits with 3 after `MPI_Finalize`. No fault is injected."""
import sys
sys.dont_write_bytecode = True
from harness import *

PROGRAM = """import ctypes, subprocess, sys
mpi = ctypes.CDLL("libmpich.so.12", ctypes.RTLD_GLOBAL)  # import mpi4py
mpi.MPI_Init(None, None)
subprocess.Popen("sleep 3; echo late", shell=True)
mpi.MPI_Finalize()
sys.exit(3)
"""


def test(folder):
    job = Job(fresh(folder, "run"), "-n", 1, sys.executable, "-c", PROGRAM)
    found = job.wait(), job.stdout
    return found == (3, "late\n"), f"exit code and stdout: {found}"


main(test)
