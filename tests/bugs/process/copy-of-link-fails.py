#!/usr/bin/env python3
# Bug V167.
"""Python copies a case's folder with its links, on machines that lack the job's directory. No fault is injected."""
import sys

sys.dont_write_bytecode = True
from harness import *

MODEL = """
import ctypes, os, shutil
mpi = ctypes.CDLL("libmpi.so.12")
mpi.MPI_Init(None, None)
os.mkdir("case")
open("case/grid", "w").close()
os.symlink("grid", "case/input")
shutil.copytree("case", "member", symlinks=True)
print(os.readlink("member/input"))
mpi.MPI_Finalize()
"""


def test(folder):
    cwd = fresh(folder, "run")
    pool = Pool(folder, 3, 1, setup=lambda _: f"mount -t tmpfs none {cwd}")
    job = Job(cwd, "-n", 1, "/usr/bin/python3", "-c", MODEL, pool=pool)
    code = job.wait()
    return (code, job.stdout) == (0, "grid\n"), f"code {code}, {job.stdout!r}: {job.stderr[-200:]!r}"


main(test)
