#!/usr/bin/env python3
# Bug M331.
"""Ctrl-C must end the child of a rank that has already ended, on a local pool and on a named one."""
import sys
sys.dont_write_bytecode = True
from harness import *

PROGRAM = """import ctypes, os, subprocess, time
mpi, rank = ctypes.CDLL("libmpich.so.12", ctypes.RTLD_GLOBAL), ctypes.c_int()  # import mpi4py
mpi.MPI_Init(None, None)
mpi.MPI_Comm_rank(0x44000000, ctypes.byref(rank))
if rank.value == 0:
    subprocess.Popen('echo $$ > child; while test -d "$PWD"; do sleep 0.1; done', shell=True, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
mpi.MPI_Finalize()
time.sleep(600 * rank.value)
"""


def state(pid):
    try:
        return Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[0]
    except OSError:
        return None


def test(folder):
    for name in ("local", "named"):
        pool = Pool(folder, 3, 1) if name == "named" else None
        job = Job(fresh(folder, name), "-n", 2, sys.executable, "-c", PROGRAM, pool=pool)
        rank, file = job.where(0)["pid"], job.cwd / "child"
        child = job.until("the child runs", lambda: file.exists() and file.read_text().strip())
        job.until("rank 0 has ended", lambda: state(rank) is None)
        if state(child) in (None, "Z"):
            return False, f"on the {name} pool the child ended with its rank"
        job.process.send_signal(signal.SIGINT)
        code, deadline = job.wait(), time.time() + 10
        while state(child) not in (None, "Z"):
            if time.time() > deadline:
                return False, f"on the {name} pool the job ended with {code}, and the child goes on"
            time.sleep(0.05)
    return True, "both children were killed"


main(test)
