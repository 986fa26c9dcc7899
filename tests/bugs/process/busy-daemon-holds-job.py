#!/usr/bin/env python3
# Bug M85.
"""A job must end although its rank has left a daemon that never rests, with both streams redirected. No fault is injected."""
import sys
sys.dont_write_bytecode = True
from harness import *

PROGRAM = """import ctypes, subprocess
mpi = ctypes.CDLL("libmpich.so.12", ctypes.RTLD_GLOBAL)
mpi.MPI_Init(None, None)
subprocess.Popen("while test -e hold; do :; done", shell=True, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
mpi.MPI_Finalize()
"""


def test(folder):
    (hold := fresh(folder, "run") / "hold").touch()
    job = Job(hold.parent, "-n", 1, sys.executable, "-c", PROGRAM)
    code = job.wait(120)
    return code == 0 and "leaves a child process running" in job.stderr, f"exit code {code}; {job.last_words()}"


main(test)
