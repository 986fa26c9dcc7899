#!/usr/bin/env python3
# Bug M132.
"""A restored rank must not update twice a file that stays its machine's, nor undo another's write. Unless cases are named, the job may stop."""
import sys
sys.dont_write_bytecode = True
from harness import *

PYTHON = "/usr/bin/python3" if Path("/usr/bin/python3").exists() else sys.executable
PROGRAM = """import ctypes, mmap, os, sys, time
case = sys.argv[1]
store = open("store", "a+b" if case == "append" else "r+b", 0)
# A file that is open twice is not handed over.
if case != "map": other = open("store", "r+b", 0)
mpi = ctypes.CDLL("libmpich.so.12", ctypes.RTLD_GLOBAL)
mpi.MPI_Init(None, None)
print("before", flush=True)
while os.path.exists("before"): mpi.MPI_Barrier(0x44000000); time.sleep(0.02)
if case == "map": mmap.mmap(store.fileno(), 0)[0] += 1
if case == "append": store.write(b"1")
if case == "write": store.write(b"1")
if case == "update": os.pwrite(store.fileno(), bytes([store.read(1)[0] + 1]), 0)
if case == "reopen": store.write(bytes([open("store", "rb").read()[0] + 1]))
print("updated", flush=True)
while os.path.exists("after"): time.sleep(0.02)
mpi.MPI_Finalize()
"""


def test(folder):
    for case in sys.argv[1:] or ["update", "append", "reopen", "write", "map"]:
        cwd = fresh(folder, case)
        for name, text in {"before": "", "after": "", "store": "00", "model.py": PROGRAM}.items():
            (cwd / name).write_text(text)
        job = Job(cwd, "-n", 1, "--machines", 3, "--checkpoint-every", "500ms", PYTHON, "model.py", case)
        job.until("it holds", lambda: "before" in job.stdout and job.events("saved"))
        (cwd / "before").unlink()
        job.until("it has updated", lambda: "updated" in job.stdout)
        with open(cwd / "store", "r+b") as store:
            os.pwrite(store.fileno(), b"x", 1)
        if not is_descendant(pid := job.where(0)["pid"]):
            raise CannotRun("the rank has ended")
        os.kill(pid, signal.SIGKILL)
        (cwd / "after").unlink()
        code, found = job.wait(), (cwd / "store").read_text()
        has_stopped = not sys.argv[1:] and case != "write" and code == 1 and "not protected" in job.last_words()
        if found != ("0x1" if case == "append" else "1x") or code != 0 and not has_stopped:
            return False, f"{case}: exit code {code} and {found!r}: {job.last_words()}"
    return True, "no update was made twice"


main(test)
