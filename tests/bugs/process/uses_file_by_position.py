"""Has a child write the rank's open file through the inherited descriptor, and ignores its status."""
import ctypes
import os
import subprocess
import sys

mpi = ctypes.CDLL("libmpich.so.12", ctypes.RTLD_GLOBAL)  # import mpi4py
mpi.MPI_Init(None, None)
file = open("data", "r+b", 0)
file.seek(0, os.SEEK_SET if sys.argv[1] == "start" else os.SEEK_END)
subprocess.run([sys.executable, "-c", f"import os; file = {file.fileno()}; {sys.argv[2]}"], pass_fds=[file.fileno()],
               env={} if sys.argv[3:] == ["bare"] else None)
mpi.MPI_Finalize()
