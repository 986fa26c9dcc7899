#!/usr/bin/env -S python3 -B
# Bug M420.
"""One thread collects its child at every moment of another's start. Both children must be able to write the rank's log."""
import sys

from harness import Job, fresh, main

PROGRAM = """import ctypes, os, subprocess, threading, time
mpi = ctypes.CDLL("libmpich.so.12", ctypes.RTLD_GLOBAL)  # import mpi4py
mpi.MPI_Init(None, None)
assert ctypes.CDLL("librt.so.1").timer_create(0, None, ctypes.byref(ctypes.c_void_p())) == 0  # No checkpoint is awaited.
for delay in range(0, 60, 6):
    with open("log", "w") as log:
        first = subprocess.Popen(f"read _; sleep 0.0{delay:02}; echo a", shell=True, stdin=subprocess.PIPE, stdout=log)
        (collector := threading.Thread(target=first.wait)).start()
        # Each of these is lent after the log, which draws the start out.
        others = [open(f"other{number}", "w") for number in range(30)]
        first.stdin.close(), subprocess.run("echo b", shell=True, stdout=log), collector.join()
        [other.close() for other in others]
    print(*sorted(open("log").read().split()))
mpi.MPI_Finalize()
"""


def test(folder):
    job = Job(fresh(folder, "run"), "-n", 1, sys.executable, "-c", PROGRAM)
    found = job.wait(120), job.stdout
    return found == (0, "a b\n" * 10), f"it gave {found}"


main(test)
