#!/usr/bin/env python3
# Bug M345.
"""Before it joins, a program must be able to read the bytecode in its folder, whichever source it has just looked at."""
import sys
sys.dont_write_bytecode = True
from harness import *

PYTHON = "/usr/bin/python3" if Path("/usr/bin/python3").exists() else sys.executable
PROGRAM = """import ctypes, os, sys
def read(name): return open(name).read()
os.stat("part.py")
print(read("part.pyc"))
os.stat("part.py")
if sys.argv[1] == "source": read("part.py")
print(read("__pycache__/part.cpython-311.pyc"))
mpi = ctypes.CDLL("libmpich.so.12", ctypes.RTLD_GLOBAL)
mpi.MPI_Init(None, None)
mpi.MPI_Finalize()
"""


def test(folder):
    ((cwd := fresh(folder, "run")) / "__pycache__").mkdir()
    for name, text in {"model.py": PROGRAM, "part.py": "", "part.pyc": "a", "__pycache__/part.cpython-311.pyc": "b"}.items():
        (cwd / name).write_text(text)
    job = Job(cwd, "-n", 1, "--machines", 3, PYTHON, "model.py", os.environ.get("BETWEEN", "source"))
    return (job.wait(), job.stdout) == (0, "a\nb\n"), f"exit code {job.wait(0)} and {job.stdout!r}: {job.last_words()}"


main(test)
