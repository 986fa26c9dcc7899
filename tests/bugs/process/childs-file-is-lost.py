#!/usr/bin/env python3
# Bug M12.
"""On a machine that lacks the job's directory, a file that a child leaves there must arrive, or be named with code 1."""
import sys
sys.dont_write_bytecode = True
from harness import *

PYTHON = "/usr/bin/python3" if Path("/usr/bin/python3").exists() else sys.executable
PROGRAM = """import ctypes, subprocess
log = open("log", "w")
mpi = ctypes.CDLL("libmpich.so.12", ctypes.RTLD_GLOBAL)
mpi.MPI_Init(None, None)
subprocess.run("mkdir out; echo 1 > out/result", shell=True, check=True)
subprocess.run("{}", shell=True, check=True)
mpi.MPI_Finalize()
"""


def test(folder):
    desk = fresh(folder, "desk")
    pool = Pool(folder, machines=3, slots=1, setup=lambda _: f"mount -t tmpfs empty {desk}")
    left, removed = (Job(fresh(desk, name), "-n", 1, PYTHON, "-c", PROGRAM.format(then), pool=pool)
                     for name, then in (("left", "true"), ("removed", "rm out/result")))
    is_told = (left.cwd / "out/result").exists() if left.wait() == 0 else "out/result is lost" in left.stderr
    return is_told and removed.wait() == 0, f"exit codes {left.wait(0)} and {removed.wait()}: {removed.last_words()}"


main(test)
