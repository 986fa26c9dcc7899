#!/usr/bin/env -S python3 -B
# Bug M53.
"""What a child has written through its rank's descriptor must be found by whomever it tells itself: a rank, a command, or its own shell."""
import sys

from harness import CannotRun, Job, fresh, main, stock

PROGRAM = """import ctypes, os, subprocess, sys, time
mpi, world = ctypes.CDLL("libmpich.so.12", ctypes.RTLD_GLOBAL), 0x44000000  # import mpi4py
mpi.MPI_Init(None, None)
way = sys.argv[1]
line = "read n; /bin/echo a; " + "cat log > copy; " * (way == "itself") + "touch told; echo >&2; cat"
def until(name):
    while not os.path.exists(name):
        time.sleep(0.02)
if os.environ["PMI_RANK"] == "0":
    log = open("log", "w")
    child = subprocess.Popen(line, 0, shell=True, stdin=-1, stdout=log, stderr=-1)
    until("ready"), child.stdin.write(b"\\n"), child.stderr.read(1)
    until("read"), child.communicate()
elif way == "command":
    os.system("touch ready; until [ -e told ]; do sleep 0.02; done; cat log; touch read")
else:
    open("ready", "w").close(), until("told")
    os.write(1, open("copy" if way == "itself" else "log", "rb").read()), open("read", "w").close()
mpi.MPI_Finalize()
"""


def test(folder):
    found = {}
    for way in ("rank", "command", "itself"):
        words = "-n", 2, sys.executable, "-c", PROGRAM, way
        if (control := stock(fresh(folder, f"{way}-stock"), *words)) and control.stdout != "a\n":
            raise CannotRun(f"stock MPICH printed {control.stdout!r}")
        job = Job(fresh(folder, way), *words)
        found[way] = job.wait(), job.stdout
    return set(found.values()) <= {(0, "a\n")}, f"it gave {found}"


main(test)
