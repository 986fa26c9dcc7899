#!/usr/bin/env python3
# Bug M822.
"""With `SIGPIPE` ignored, `pclose` must give -1 if the command has ended before the stream's last bytes, as glibc's does."""
import sys
sys.dont_write_bytecode = True
from harness import *

PROGRAM = """import ctypes, time
mpi, libc = ctypes.CDLL("libmpich.so.12", ctypes.RTLD_GLOBAL), ctypes.CDLL(None)  # import mpi4py
mpi.MPI_Init(None, None)
libc.popen.restype = ctypes.c_void_p
stream = ctypes.c_void_p(libc.popen(b"true", b"w"))
time.sleep(1), libc.fputs(b"late", stream)
print(libc.pclose(stream))
mpi.MPI_Finalize()
"""


def test(folder):
    job = Job(fresh(folder, "run"), "-n", 1, sys.executable, "-c", PROGRAM)
    found = job.wait(), job.stdout
    return found == (0, "-1\n"), f"it gave {found}"


main(test)
