#!/usr/bin/env python3
# Bug E60.
"""A rank keeps the writing end of an earlier child's pipe, as Python's `Pool` does. A child that follows a checkpoint must replay."""
import sys

sys.dont_write_bytecode = True
from harness import *

PROGRAM = """import ctypes, multiprocessing, os, subprocess, time
mpi = ctypes.CDLL("libmpich.so.12", ctypes.RTLD_GLOBAL)  # import mpi4py
mpi.MPI_Init(None, None)
with multiprocessing.Pool(2) as pool:
    print(sum(pool.map(abs, [-1, 2])))
print(subprocess.check_output(["printf", "tool"], text=True), flush=True)
while not os.path.exists("go"):
    time.sleep(0.02)
mpi.MPI_Finalize()
"""


def test(folder):
    job = Job(fresh(folder, "run"), "-n", 1, "--checkpoint-every", "600s", sys.executable, "-u", "-c", PROGRAM)
    job.until("it has printed", lambda: "tool" in job.stdout)
    job.kill_rank(0)
    (job.cwd / "go").touch()
    return (job.wait(), job.stdout) == (0, "3\ntool\n"), f"code {job.process.poll()}: {job.last_words()}"


main(test)
