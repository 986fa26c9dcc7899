#!/usr/bin/env python3
# Bug M131.
"""A file that is made before joining can be mapped for writing afterwards. No fault is injected."""
import sys
sys.dont_write_bytecode = True
from harness import *

PYTHON = "/usr/bin/python3" if Path("/usr/bin/python3").exists() else sys.executable
PROGRAM = """import ctypes, mmap, os, sys
store = open("store", "w+b")
store.truncate(1)
mpi = ctypes.CDLL("libmpich.so.12", ctypes.RTLD_GLOBAL)
mpi.MPI_Init(None, None)
if "renamed" in sys.argv: os.rename("store", "draft")
mmap.mmap(store.fileno(), 0)[0] = 1
if "renamed" in sys.argv: os.rename("draft", "store")
mpi.MPI_Finalize()
"""


def test(folder):
    job = Job(fresh(folder, "run"), "-n", 1, PYTHON, "-c", PROGRAM, *sys.argv[1:])
    return job.wait() == 0 and (job.cwd / "store").read_bytes() == b"\1", f"exit code {job.wait(0)}: {job.last_words()}"


main(test)
