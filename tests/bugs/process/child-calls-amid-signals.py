#!/usr/bin/env -S python3 -B
# Bug L112.
"""No call of a child may fail with EINTR because it waits for the supervisor, however often a handler runs."""
import sys

from harness import Job, fresh, main

CHILD = """import ctypes, os, signal
signal.signal(signal.SIGALRM, lambda *_: None)
signal.setitimer(signal.ITIMER_REAL, 0.0002, 0.0002)
for _ in range(1000):
    os.mkdir("a"), os.rename("a", "b"), os.chmod("b", 0o700), os.rmdir("b"), os.kill(os.getpid(), signal.SIGWINCH)
    assert getattr(ctypes.CDLL(None), "raise")(signal.SIGWINCH) == 0
signal.setitimer(signal.ITIMER_REAL, 0)
"""
RANK = """import ctypes, subprocess, sys
mpi = ctypes.CDLL("libmpich.so.12", ctypes.RTLD_GLOBAL)
mpi.MPI_Init(None, None)
subprocess.run([sys.executable, "-c", sys.argv[1]], check=True)
mpi.MPI_Finalize()
"""


def test(folder):
    job = Job(fresh(folder, "job"), "-n", 1, sys.executable, "-c", RANK, CHILD)
    return job.wait() == 0, f"the code is {job.wait()}: {job.stderr[-200:]!r}"


main(test)
