#!/usr/bin/env python3
# Bug M12.
"""A child that a rank leaves running must get to write its file, however long it sleeps. No fault is injected."""
import sys
sys.dont_write_bytecode = True
from harness import *

PROGRAM = """import ctypes, subprocess
mpi = ctypes.CDLL("libmpich.so.12", ctypes.RTLD_GLOBAL)
mpi.MPI_Init(None, None)
subprocess.Popen("sleep 14; touch left", shell=True, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
mpi.MPI_Finalize()
"""


def test(folder):
    job = Job(fresh(folder, "run"), "-n", 1, sys.executable, "-c", PROGRAM)
    code = job.wait()
    deadline = time.time() + 30
    while not (job.cwd / "left").exists() and time.time() < deadline:
        time.sleep(0.05)
    return (job.cwd / "left").exists(), f"exit code {code}, and the files {os.listdir(job.cwd)}"


main(test)
