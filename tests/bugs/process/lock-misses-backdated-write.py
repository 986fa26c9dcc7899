#!/usr/bin/env python3
# Bug M461.
"""A lock on a large mapped file must bring another program's write, also if that has kept the file's time, as `cp -p` may."""
import fcntl
import sys
sys.dont_write_bytecode = True
from harness import *

PYTHON = "/usr/bin/python3" if Path("/usr/bin/python3").exists() else sys.executable
PROGRAM = """import ctypes, fcntl, mmap, os, sys, time
mpi = ctypes.CDLL("libmpich.so.12", ctypes.RTLD_GLOBAL)
mpi.MPI_Init(None, None)
file = open("table", "rb")
table = mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ)
def look():
    fcntl.flock(file, fcntl.LOCK_SH)
    byte = table[0]
    fcntl.flock(file, fcntl.LOCK_UN)
    return byte
print(look(), flush=True)
sys.stdin.readline()
print(look())
mpi.MPI_Finalize()
"""


def test(folder):
    (table := fresh(folder, "run") / "table").write_bytes(bytes(2 << 20))
    os.utime(table, (0, 0))
    job = Job(table.parent, "-n", 1, "--machines", 2, PYTHON, "-c", PROGRAM, stdin=subprocess.PIPE)
    job.until("it has looked", lambda: job.stdout)
    with open(table, "r+b", 0) as file:
        fcntl.flock(file, fcntl.LOCK_EX)
        file.write(b"\1")
        before = table.stat().st_ctime_ns
        wait_for("a later time", lambda: os.utime(table, (0, 0)) or table.stat().st_ctime_ns > before)
    job.process.stdin.close()
    return (job.wait(), job.stdout) == (0, "0\n1\n"), f"exit code {job.wait(0)} and {job.stdout!r}"


main(test)
