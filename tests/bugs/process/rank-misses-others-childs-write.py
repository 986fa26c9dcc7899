#!/usr/bin/env python3
# Bug M53.
"""A rank must find what another's child has written before that rank's message, and so must a replay."""
import sys
sys.dont_write_bytecode = True
from harness import *

PROGRAM = """import ctypes, os, subprocess, time
mpi, rank, world = ctypes.CDLL("libmpich.so.12", ctypes.RTLD_GLOBAL), ctypes.c_int(), 0x44000000  # import mpi4py
mpi.MPI_Init(None, None), mpi.MPI_Comm_rank(world, ctypes.byref(rank))
with open(f"log{rank.value}", "w") as log:
    child = subprocess.Popen("echo a; echo >&2; cat", shell=True, stdin=-1, stdout=log, stderr=-1)
child.stderr.read(1), mpi.MPI_Barrier(world)
found = open(f"log{1 - rank.value}").read()
mpi.MPI_Barrier(world), open("holding", "w").close()
while os.path.exists("hold"):
    time.sleep(0.02)
child.communicate(), os.write(1, found.encode())
mpi.MPI_Finalize()
"""


def test(folder):
    (hold := fresh(folder, "run") / "hold").touch()
    job = Job(hold.parent, "-n", 2, "--machines", 3, "--checkpoint-every", "600s", sys.executable, "-c", PROGRAM)
    job.until("it holds", (job.cwd / "holding").exists)
    job.kill_rank(0)
    hold.unlink()
    found = job.wait(), job.stdout, (job.cwd / "log0").read_text()
    return found == (0, "a\na\n", "a\n"), f"it gave {found}: {job.last_words()}"


main(test)
