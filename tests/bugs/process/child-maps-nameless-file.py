#!/usr/bin/env python3
# Bug M372.
"""A child maps its rank's file that has no name. If it only reads, the job must go on. Its write must arrive, or else the job must fail."""
import sys
sys.dont_write_bytecode = True
from harness import *

PYTHON = "/usr/bin/python3" if Path("/usr/bin/python3").exists() else sys.executable
PROGRAM = """import ctypes, mmap, os, tempfile
mpi = ctypes.CDLL("libmpich.so.12", ctypes.RTLD_GLOBAL)
mpi.MPI_Init(None, None)
file = tempfile.TemporaryFile(buffering=0, dir=".")
file.write(b"11")
for step in 0, 1:
    file.seek(0)
    if not os.fork():
        memory = mmap.mmap(file.fileno(), 2)
        if memory[1] and step: memory[0] += 1
        os._exit(0)
    print(os.wait()[1], file.read().decode(), flush=True)
mpi.MPI_Finalize()
"""


def test(folder):
    (cwd := fresh(folder, "run")).joinpath("model.py").write_text(PROGRAM)
    job = Job(cwd, "-n", 1, PYTHON, "model.py")
    found = job.wait(), job.stdout
    stops = found == (1, "0 11\n") and "its writes are lost" in job.stderr
    return stops or found == (0, "0 11\n0 21\n"), f"the code and the output are {found}"


main(test)
