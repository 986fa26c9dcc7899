#!/usr/bin/env -S python3 -B
# Bug M53.
"""A child tells another rank of its writes by a file that it had open already. That must find them."""
import sys

from harness import Job, fresh, main

PROGRAM = """import ctypes, os, subprocess, time
mpi, world = ctypes.CDLL("libmpich.so.12", ctypes.RTLD_GLOBAL), 0x44000000  # import mpi4py
mpi.MPI_Init(None, None)
if os.environ["PMI_RANK"] == "0":
    log = open("log", "w")
    child = subprocess.Popen("exec 7> told; read n; echo a; echo >&7; cat", 0, shell=True, stdin=-1, stdout=log)
    child.stdin.write(b"\\n")
    while not os.path.exists("read"):
        time.sleep(0.02)
    child.communicate()
else:
    while not (os.path.exists("told") and os.path.getsize("told")):
        time.sleep(0.02)
    os.write(1, open("log", "rb").read()), open("read", "w").close()
mpi.MPI_Finalize()
"""


def test(folder):
    job = Job(fresh(folder, "run"), "-n", 2, sys.executable, "-c", PROGRAM)
    found = job.wait(), job.stdout
    return found == (0, "a\n"), f"it gave {found}"


main(test)
