#!/usr/bin/env python3
# Bug M133.
"""A shared mapping shows the writes of another rank's command, child or thread, of which it hears by a third rank. The writer is then lost."""
import sys
sys.dont_write_bytecode = True
from harness import *

PYTHON = "/usr/bin/python3" if Path("/usr/bin/python3").exists() else sys.executable
PROGRAM = """import ctypes, mmap, os, subprocess, sys, threading, time
mpi = ctypes.CDLL("libmpich.so.12", ctypes.RTLD_GLOBAL)
mpi.MPI_Init(None, None)
rank, WORLD, BYTE = int(os.environ["PMI_RANK"]), 0x44000000, 0x4c00010d
def relay():
    if rank < 2: mpi.MPI_Recv(None, 0, BYTE, rank + 1, 0, WORLD, ctypes.c_void_p(1))
    if rank > 0: mpi.MPI_Send(None, 0, BYTE, rank - 1, 0, WORLD)
def write():
    time.sleep(0.2)
    with open("table", "r+") as file: file.write("2")
if rank == 0:
    with open("table", "rb") as file: table = mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ)
mpi.MPI_Barrier(WORLD)
if rank == 2 and sys.argv[1] == "command": os.system("printf 2 1<> table")
if rank == 2 and sys.argv[1] == "child": subprocess.run("printf 2 1<> table", shell=True)
if rank == 2 and sys.argv[1] == "thread": (thread := threading.Thread(target=write)).start()
for step in range(20):
    relay()
    time.sleep(0.02)
if rank == 2 and sys.argv[1] == "thread": thread.join()
relay()
if rank == 0: print("result", table[:].decode(), flush=True)
while rank == 2 and os.path.exists("hold"): time.sleep(0.02)
mpi.MPI_Barrier(WORLD)
mpi.MPI_Finalize()
"""


def test(folder):
    wrong = []
    for writer in ["command", "child", "thread"]:
        cwd = fresh(folder, writer)
        for name, text in {"table": "1", "hold": "", "model.py": PROGRAM}.items():
            (cwd / name).write_text(text)
        job = Job(cwd, "-n", 3, "--machines", 4, "--checkpoint-every", "600s", PYTHON, "model.py", writer)
        job.until("its result", lambda: "result" in job.stdout)
        job.kill_rank(2)
        (cwd / "hold").unlink()
        if (job.wait(), job.stdout) != (0, "result 2\n"):
            wrong.append(f"{writer}: exit code {job.wait(0)} and {job.stdout!r} ({job.last_words()})")
    return not wrong, "; ".join(wrong) or "each write was seen"


main(test)
