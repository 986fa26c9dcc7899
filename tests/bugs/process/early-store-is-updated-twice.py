#!/usr/bin/env python3
# Bug M132.
"""A rank that has made a large file before joining, and updates it afterwards, must not do so twice after a loss."""
import sys
sys.dont_write_bytecode = True
from harness import *

PYTHON = "/usr/bin/python3" if Path("/usr/bin/python3").exists() else sys.executable
SAVES = sys.argv[1:] == ["saved"]
PROGRAM = """import ctypes, os, time
store = open("store", "w+b", 0)
store.write(bytes(300000))
mpi = ctypes.CDLL("libmpich.so.12", ctypes.RTLD_GLOBAL)
mpi.MPI_Init(None, None)
def hold(name):
    print(name, flush=True)
    while os.path.exists(name): mpi.MPI_Barrier(0x44000000); time.sleep(0.02)
hold("before")
os.pwrite(store.fileno(), bytes([os.pread(store.fileno(), 1, 0)[0] + 1]), 0)
print("updated", flush=True)
while os.path.exists("after"): time.sleep(0.02)
mpi.MPI_Finalize()
"""


def test(folder):
    cwd = fresh(folder, "run")
    for name, text in {"before": "", "after": "", "model.py": PROGRAM}.items():
        (cwd / name).write_text(text)
    job = Job(cwd, "-n", 1, "--machines", 3, "--checkpoint-every", "2s" if SAVES else "600s", PYTHON, "model.py")
    job.until("it holds", lambda: "before" in job.stdout and (job.events("saved") or not SAVES))
    (cwd / "before").unlink()
    job.until("it has updated", lambda: "updated" in job.stdout)
    job.kill_rank(0)
    (cwd / "after").unlink()
    code, count = job.wait(), (cwd / "store").read_bytes()[0]
    return (code, count) == (0, 1), f"exit code {code}, and it was updated {count} times"


main(test)
