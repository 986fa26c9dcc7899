#!/usr/bin/env python3
# Bug M170.
"""A rank that only reads a file that it had opened before joining must outlast a drain, while another rank writes elsewhere in it."""
import sys
sys.dont_write_bytecode = True
from harness import *

PYTHON = "/usr/bin/python3" if Path("/usr/bin/python3").exists() else sys.executable
PROGRAM = """import ctypes, os, time
store = os.open("store", os.O_RDWR)
mpi = ctypes.CDLL("libmpich.so.12", ctypes.RTLD_GLOBAL)
mpi.MPI_Init(None, None)
print("joined", flush=True)
while os.path.exists("hold"):
    if os.environ["PMI_RANK"] == "1": os.pwrite(store, b"x", 1)
    mpi.MPI_Barrier(0x44000001)
    time.sleep(0.01)
if os.environ["PMI_RANK"] == "0": print("result", os.pread(store, 1, 0).decode())
mpi.MPI_Finalize()
"""


def test(folder):
    cwd, pool = fresh(folder, "run"), Pool(folder, machines=4, slots=1)
    for name, text in {"store": "ab", "hold": "", "model.py": PROGRAM}.items():
        (cwd / name).write_text(text)
    job = Job(cwd, "-n", 2, PYTHON, "model.py", pool=pool)
    job.until("both have joined", lambda: job.stdout.count("joined") == 2)
    pool.move(job, 0)
    (cwd / "hold").unlink()
    return job.wait() == 0 and "result a" in job.stdout, f"exit code {job.wait(0)}: {job.last_words()}"


main(test)
