"""Writes a profile at each step, beside an idle thread. It ends once there is a file named `enough`."""
import cProfile
import ctypes
import os
import threading
import time

# The package is not needed here. Holdfast knows an MPI program by the words "import mpi4py", so this one joins as it starts.
mpi = ctypes.CDLL("libmpich.so.12", ctypes.RTLD_GLOBAL)
mpi.MPI_Init(None, None)
threading.Thread(target=time.sleep, args=(600,), daemon=True).start()
while not os.path.exists("enough"):
    profile = cProfile.Profile()
    profile.runcall(time.sleep, 0.05)
    profile.dump_stats("profile")
    print("step", flush=True)
mpi.MPI_Finalize()
