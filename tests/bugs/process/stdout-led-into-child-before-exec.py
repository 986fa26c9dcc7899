#!/usr/bin/env python3
# Bug M338.
"""A rank leads its stdout into `tee`, which must print it although the rank then executes another program. No fault is injected."""
import sys
sys.dont_write_bytecode = True
from harness import *

PROGRAM = """import ctypes, os, subprocess
mpi = ctypes.CDLL("libmpich.so.12", ctypes.RTLD_GLOBAL)  # import mpi4py
mpi.MPI_Init(None, None)
tee = subprocess.Popen(["tee", "log"], stdin=subprocess.PIPE)
os.dup2(tee.stdin.fileno(), 1)
print("line", flush=True)
mpi.MPI_Finalize()
os.execvp("true", ["true"])
"""


def test(folder):
    job = Job(fresh(folder, "run"), "-n", 1, sys.executable, "-c", PROGRAM)
    found = job.wait(), job.stdout, (job.cwd / "log").read_text()
    return found == (0, "line\n", "line\n"), f"exit code, stdout and file: {found}"


main(test)
