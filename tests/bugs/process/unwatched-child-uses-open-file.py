#!/usr/bin/env python3
# Bug M340.
"""Where SIGCHLD is handled or ignored, a child's use of an open file must work or stop the job. One that is not used must do no harm."""
import sys
sys.dont_write_bytecode = True
from harness import *

PYTHON = "/usr/bin/python3" if Path("/usr/bin/python3").exists() else sys.executable
PROGRAM = """import ctypes, os, signal, sys, tempfile, time
case = sys.argv[1]
mpi = ctypes.CDLL("libmpich.so.12", ctypes.RTLD_GLOBAL)
mpi.MPI_Init(None, None)
named = open("data", "r+b", 0)
nameless, large = (tempfile.TemporaryFile(buffering=0, dir=".") for _ in "12")
nameless.write(b"----")
nameless.seek(0)
large.truncate(17 << 20)
signal.signal(signal.SIGCHLD, (lambda *_: None) if case == "collected" else signal.SIG_IGN)
if (child := os.fork()) == 0:
    try:
        if case in ("collected", "named"): named.write(b"1")
        if case == "nameless": nameless.write(b"1")
        if case == "large": large.read(1)
        if case == "reader": named.read(1)
    finally:
        os._exit(0)
try:
    os.waitpid(child, 0)
except ChildProcessError:
    pass
if case == "unused":
    print("gone", flush=True)
    # The checkpoint must not depend on any call on a file.
    while True:
        mpi.MPI_Barrier(0x44000000)
        time.sleep(0.02)
if case == "reader": named.seek(1)
named.write(b"2")
mpi.MPI_Finalize()
"""
# The file, or None if the job may stop.
CASES = {"collected": "12--", "reader": "-2--", "named": None, "nameless": None, "large": None}


def start(folder, case, interval):
    cwd = fresh(folder, case)
    (cwd / "model.py").write_text(PROGRAM)
    (cwd / "data").write_text("----")
    return Job(cwd, "-n", 1, "--machines", 3, "--checkpoint-every", interval, PYTHON, "model.py", case), cwd


def test(folder):
    for case in os.environ.get("CASES", " ".join(CASES)).split():
        (job, cwd), data = start(folder, case, "600s"), CASES[case]
        found = job.wait(), (cwd / "data").read_text()
        if found != (0, data) and not (data is None and found[0] == 1 and "its rank's open file" in job.stderr):
            return False, f"{case}: {found}: {job.last_words()}"
    job, _ = start(folder, "unused", "200ms")
    job.until("the child is gone", lambda: job.stdout)
    saves = len(job.events("saved"))
    job.until("later checkpoints", lambda: len(job.events("saved")) >= saves + 2)
    return True, "nothing failed in silence, and checkpoints go on"


main(test)
