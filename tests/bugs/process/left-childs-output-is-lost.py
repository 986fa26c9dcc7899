#!/usr/bin/env python3
# Bug M332.
"""What a child writes after its rank's end must reach a file that has been renamed since its start. No fault is injected."""
import sys
sys.dont_write_bytecode = True
from harness import *

PROGRAM = """import ctypes, os, subprocess, sys
mpi = ctypes.CDLL("libmpich.so.12", ctypes.RTLD_GLOBAL)  # import mpi4py
mpi.MPI_Init(None, None)
log = os.open("log", os.O_WRONLY | os.O_CREAT)
subprocess.Popen("echo early; sleep 4; echo late", shell=True, stdout=log)
if sys.argv[1] == "rank":
    os.rename("log", "old"), open("log", "w").close()
else:
    os.system("mv log old")
mpi.MPI_Finalize()
"""


def test(folder):
    for job in [Job(fresh(folder, by), "-n", 1, sys.executable, "-c", PROGRAM, by) for by in ("rank", "command")]:
        code, old, deadline = job.wait(), job.cwd / "old", time.time() + 10
        while old.read_text() != "early\nlate\n" and time.time() < deadline:
            time.sleep(0.05)
        if (code, old.read_text()) != (0, "early\nlate\n"):
            return False, f"renamed by a {job.cwd.name}: exit code {code}, and the file has {old.read_text()!r}"
    return True, "both files had both lines"


main(test)
