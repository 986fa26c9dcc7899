#!/usr/bin/env python3
# Bug M340.
"""A child's writes through its rank's descriptor must arrive once, also with a replay, or else the job must fail."""
import sys
sys.dont_write_bytecode = True
from harness import *

PYTHON = "/usr/bin/python3" if Path("/usr/bin/python3").exists() else sys.executable
PROGRAM = """import ctypes, multiprocessing, os, signal, sqlite3, subprocess, sys, tempfile, time
case = sys.argv[1]
file = tempfile.TemporaryFile(buffering=0, dir=".") if case == "nameless" else open("data", "r+b", 0)
if case == "database":
    store = sqlite3.connect("store", isolation_level=None)
    store.execute("create table t(x)")
mpi = ctypes.CDLL("libmpich.so.12", ctypes.RTLD_GLOBAL)
mpi.MPI_Init(None, None)
file.write(b"----")
file.seek(0)
if case == "handler": signal.signal(signal.SIGCHLD, lambda *_: None)
if case == "database":
    worker = multiprocessing.get_context("fork").Process(target=lambda: store.execute("insert into t values(7)"))
    worker.start()
    worker.join()
    print(store.execute("select x from t").fetchall())
elif case == "together":
    children = [subprocess.Popen(["sh", "-c", "read line; sleep 0.1; printf 1"], stdin=subprocess.PIPE, stdout=file) for _ in "12"]
    for child in children: child.communicate(b"go")
else:
    for digit in "12": subprocess.run(["printf", digit], stdout=file)
    file.write(b"3")
    print(os.pread(file.fileno(), 9, 0).decode(), flush=True)
while os.path.exists("hold"): time.sleep(0.02)
file.write(b"4")
mpi.MPI_Finalize()
"""
# The output and the file, and whether the job may stop instead.
CASES = {"replay": ("123-\n", "1234", False), "database": ("[(7,)]\n", "4---", False), "together": ("", "114-", True),
         "nameless": ("123-\n", "", True), "handler": ("123-\n", "1234", True)}


def test(folder):
    for case in os.environ.get("CASES", "replay database together nameless").split():
        cwd, (output, data, may_stop) = fresh(folder, case), CASES[case]
        for name, text in {"model.py": PROGRAM, "data": "", **({"hold": ""} if case == "replay" else {})}.items():
            (cwd / name).write_text(text)
        job = Job(cwd, "-n", 1, "--machines", 3, "--checkpoint-every", "600s", PYTHON, "model.py", case)
        if case == "replay":
            job.until("it holds", lambda: job.stdout)
            job.kill_rank(0)
            (cwd / "hold").unlink()
        found = job.wait(), job.stdout, (cwd / "data").read_text()
        if found != (0, output, data) and not (may_stop and found[0] == 1 and "its rank's open file" in job.stderr):
            return False, f"{case}: {found}: {job.last_words()}"
    return True, "no write was lost in silence"


main(test)
