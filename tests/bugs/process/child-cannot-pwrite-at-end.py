#!/usr/bin/env python3
# Bug M340.
"""A child's pwrite while its rank is at the file's end must arrive, or else the job must fail."""
import sys
sys.dont_write_bytecode = True
from harness import *

PYTHON = "/usr/bin/python3" if Path("/usr/bin/python3").exists() else sys.executable
PROGRAM = """import ctypes, os
mpi = ctypes.CDLL("libmpich.so.12", ctypes.RTLD_GLOBAL)
mpi.MPI_Init(None, None)
file = open("data", "w+b", 0)
file.write(b"----")
if (child := os.fork()) == 0:
    try:
        os.pwrite(file.fileno(), b"1", 0)
    finally:
        os._exit(0)
os.waitpid(child, 0)
mpi.MPI_Finalize()
"""


def test(folder):
    cwd = fresh(folder, "job")
    (cwd / "model.py").write_text(PROGRAM)
    job = Job(cwd, "-n", 1, "--machines", 3, PYTHON, "model.py")
    found = job.wait(), (cwd / "data").read_text()
    return found == (0, "1---") or found[0] == 1 and "its rank's open file" in job.stderr, f"it gave {found}"


main(test)
