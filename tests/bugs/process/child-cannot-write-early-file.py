#!/usr/bin/env python3
# Bug M340.
"""A child must be able to write a file that its rank had opened for update before it joined, as under MPICH."""
import sys
sys.dont_write_bytecode = True
from harness import *

PYTHON = "/usr/bin/python3" if Path("/usr/bin/python3").exists() else sys.executable
PROGRAM = """import ctypes, subprocess
file = open("data", "r+b", 0)
mpi = ctypes.CDLL("libmpich.so.12", ctypes.RTLD_GLOBAL)
mpi.MPI_Init(None, None)
for digit in "12": subprocess.run(["printf", digit], stdout=file)
mpi.MPI_Finalize()
"""


def test(folder):
    (data := fresh(folder, "run") / "data").write_text("----")
    (data.parent / "model.py").write_text(PROGRAM)
    job = Job(data.parent, "-n", 1, "--machines", 3, PYTHON, "model.py")
    return (job.wait(), data.read_text()) == (0, "12--"), f"exit code {job.wait(0)}, and the file has {data.read_text()!r}"


main(test)
