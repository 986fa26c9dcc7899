#!/usr/bin/env python3
# Bug M132.
"""A restored rank must not go on from its own later update of a file that it had opened before joining. One that only writes there must."""
import sys
sys.dont_write_bytecode = True
from harness import *

PYTHON = "/usr/bin/python3" if Path("/usr/bin/python3").exists() else sys.executable
PROGRAM = """import ctypes, mmap, os, sys, time
store = open("store", "w+b", 0)
store.write(bytes(1 if sys.argv[1] == "map" else 300000))
mpi = ctypes.CDLL("libmpich.so.12", ctypes.RTLD_GLOBAL)
mpi.MPI_Init(None, None)
print("before", flush=True)
while os.path.exists("before"): mpi.MPI_Barrier(0x44000000); time.sleep(0.02)
if sys.argv[1] == "map": mmap.mmap(store.fileno(), 0)[0] += 1
if sys.argv[1] == "write": os.pwrite(store.fileno(), bytes([1]), 0)
if sys.argv[1] == "update": os.pwrite(store.fileno(), bytes([os.pread(store.fileno(), 1, 0)[0] + 1]), 0)
print("updated", flush=True)
while os.path.exists("after"): time.sleep(0.02)
mpi.MPI_Finalize()
"""


def test(folder):
    wrong = []
    for case in ["update", "write", "map"]:
        cwd = fresh(folder, case)
        for name, text in {"before": "", "after": "", "model.py": PROGRAM}.items():
            (cwd / name).write_text(text)
        job = Job(cwd, "-n", 1, "--machines", 3, "--checkpoint-every", "500ms", PYTHON, "model.py", case)
        job.until("it holds", lambda: "before" in job.stdout and job.events("saved"))
        (cwd / "before").unlink()
        job.until("it has updated", lambda: "updated" in job.stdout)
        job.kill_rank(0)
        (cwd / "after").unlink()
        code, count = job.wait(), (cwd / "store").read_bytes()[0]
        is_named = case == "update" and code == 1 and "store, which has changed" in job.stderr
        if count != 1 or code != 0 and not is_named:
            wrong.append(f"{case}: exit code {code}, and it was updated {count} times ({job.last_words()})")
    return not wrong, "; ".join(wrong) or "no update was made twice"


main(test)
