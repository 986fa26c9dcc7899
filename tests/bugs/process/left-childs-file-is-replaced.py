#!/usr/bin/env python3
# Bug M334.
"""What a child writes after its rank's end must reach a file that a command has renamed or replaced. No fault is injected."""
import sys
sys.dont_write_bytecode = True
from harness import *

PROGRAM = """import ctypes, os, subprocess, sys
mpi = ctypes.CDLL("libmpich.so.12", ctypes.RTLD_GLOBAL)  # import mpi4py
mpi.MPI_Init(None, None)
log = os.open("log", os.O_WRONLY | os.O_CREAT)
subprocess.Popen('echo early; while test -d "$PWD" -a ! -e go; do sleep 0.1; done; echo late', shell=True, stdout=log, stderr=log)
os.system(sys.argv[1])
mpi.MPI_Finalize()
"""
COMMANDS = {"renamed": "mv log old", "replaced": "mv log old; touch log"}


def test(folder):
    for job in [Job(fresh(folder, how), "-n", 1, sys.executable, "-c", PROGRAM, it) for how, it in COMMANDS.items()]:
        code, old, deadline = job.wait(), job.cwd / "old", time.time() + 10
        (job.cwd / "go").touch()
        while old.read_text() != "early\nlate\n" and time.time() < deadline:
            time.sleep(0.05)
        if (code, old.read_text()) != (0, "early\nlate\n"):
            return False, f"{job.cwd.name}: exit code {code}, and the file has {old.read_text()!r}"
    return True, "both files had both lines"


main(test)
