#!/usr/bin/env python3
# Bug M334.
"""A child's output must reach a file that its rank has closed, and a command has renamed. No fault is injected."""
import sys
sys.dont_write_bytecode = True
from harness import *

PROGRAM = """import ctypes, os, subprocess
mpi = ctypes.CDLL("libmpich.so.12", ctypes.RTLD_GLOBAL)  # import mpi4py
mpi.MPI_Init(None, None)
with open("log", "w") as log:
    child = subprocess.Popen("cat", stdin=subprocess.PIPE, stdout=log)
os.system("mv log old")
child.communicate(b"late")
mpi.MPI_Finalize()
"""


def test(folder):
    job = Job(fresh(folder, "run"), "-n", 1, sys.executable, "-c", PROGRAM)
    found = job.wait(), (job.cwd / "old").read_text()
    return found == (0, "late"), f"exit code and file: {found}"


main(test)
