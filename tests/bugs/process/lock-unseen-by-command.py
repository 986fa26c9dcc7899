#!/usr/bin/env python3
# Bug M11.
"""A lock that a rank holds must exclude the job's commands too. No fault is injected."""
import sys
sys.dont_write_bytecode = True
from harness import *

PROGRAM = """import ctypes, fcntl, os
mpi = ctypes.CDLL("libmpich.so.12", ctypes.RTLD_GLOBAL)
mpi.MPI_Init(None, None)
fcntl.flock(file := open("locked", "w"), fcntl.LOCK_EX)
os.system("flock -n locked echo taken || echo refused")
mpi.MPI_Finalize()
"""


def test(folder):
    job = Job(fresh(folder, "run"), "-n", 1, sys.executable, "-c", PROGRAM)
    return job.wait() == 0 and job.stdout == "refused\n", f"exit code {job.wait(0)}, and the lock was {job.stdout.strip()}"


main(test)
