#!/usr/bin/env python3
# Bug M335.
"""As under MPICH, a child in a session of its own must outlive a job that exits with 3 after `MPI_Finalize`. No fault is injected."""
import sys
sys.dont_write_bytecode = True
from harness import *

PROGRAM = """import ctypes, subprocess, sys
mpi = ctypes.CDLL("libmpich.so.12", ctypes.RTLD_GLOBAL)  # import mpi4py
mpi.MPI_Init(None, None)
print(subprocess.Popen('while test -d "$PWD"; do sleep 0.1; done', shell=True, start_new_session=True,
                       stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL).pid)
mpi.MPI_Finalize()
sys.exit(3)
"""


def test(folder):
    job = Job(fresh(folder, "run"), "-n", 1, sys.executable, "-c", PROGRAM)
    if job.wait() != 3:
        raise CannotRun(f"the job did not exit with 3: {job.last_words()}")
    lives = Path(f"/proc/{int(job.stdout)}/cwd").exists()
    return lives, "the child goes on" if lives else "the child has ended with the job"


main(test)
