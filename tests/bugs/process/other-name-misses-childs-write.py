#!/usr/bin/env -S python3 -B
# Bug M53.
"""A rank finds its running child's writes under another name of the file, also on a machine that lacks it."""
import sys

from harness import Job, Pool, fresh, main

PROGRAM = """import ctypes, os, subprocess
mpi = ctypes.CDLL("libmpich.so.12", ctypes.RTLD_GLOBAL)  # import mpi4py
mpi.MPI_Init(None, None)
log = open("log", "w")
os.symlink("log", "latest")
child = subprocess.Popen("echo a; echo >&2; cat", 0, shell=True, stdin=-1, stdout=log, stderr=-1)
child.stderr.read(1), print(os.path.getsize("latest")), child.communicate(b"b\\n")
mpi.MPI_Finalize()
"""


def test(folder):
    desk = fresh(folder, "desk")
    pool = Pool(folder, machines=3, slots=1, setup=lambda _: f"mount -t tmpfs empty {desk}")
    job = Job(fresh(desk, "run"), "-n", 1, sys.executable, "-c", PROGRAM, pool=pool)
    found = job.wait(), job.stdout, (job.cwd / "log").read_text()
    return found == (0, "2\n", "a\nb\n"), f"it gave {found}: {job.last_words()}"


main(test)
