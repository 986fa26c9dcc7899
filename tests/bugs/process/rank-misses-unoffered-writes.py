#!/usr/bin/env -S python3 -B
# Bug M53. Expected to fail.
"""A rank must find what another's child has written, also if another thread has started that, or the child itself says so."""
import sys

from harness import CannotRun, Job, fresh, main, stock

PROGRAM = """import concurrent.futures, ctypes, os, subprocess, sys, time
mpi, world = ctypes.CDLL("libmpich.so.12", ctypes.RTLD_GLOBAL), 0x44000000  # import mpi4py
mpi.MPI_Init(None, None)
def start():
    return subprocess.Popen("read n; /bin/echo a; touch told; echo >&2; cat", 0, shell=True, stdin=-1, stdout=log, stderr=-1)
def until(name):
    while not os.path.exists(name):
        time.sleep(0.02)
if os.environ["PMI_RANK"] == "0":
    log = open("log", "w")
    child = concurrent.futures.ThreadPoolExecutor().submit(start).result() if sys.argv[1] == "thread" else start()
    child.stdin.write(b"\\n"), child.stderr.read(1)
    sys.argv[1] == "thread" and mpi.MPI_Barrier(world)
    until("read"), child.communicate()
else:
    mpi.MPI_Barrier(world) if sys.argv[1] == "thread" else until("told")
    os.write(1, open("log", "rb").read()), open("read", "w").close()
mpi.MPI_Finalize()
"""


def test(folder):
    found = {}
    for way in ("thread", "told"):
        words = "-n", 2, sys.executable, "-c", PROGRAM, way
        if (control := stock(fresh(folder, f"{way}-stock"), *words)) and control.stdout != "a\n":
            raise CannotRun(f"stock MPICH printed {control.stdout!r}")
        job = Job(fresh(folder, way), *words)
        found[way] = job.wait(), job.stdout
    return set(found.values()) == {(0, "a\n")}, f"it gave {found}"


main(test)
