"""Calls its timer until a helper is done, which chance decides, and prints times from the same timer. It ends once there is a file named `enough`."""
import ctypes
import os
import threading
import time

# The package is not needed here. Holdfast knows an MPI program by the words "import mpi4py", so this one joins as it starts.
mpi = ctypes.CDLL("libmpich.so.12", ctypes.RTLD_GLOBAL)
WORLD, INT, MAX, MULTIPLE = 0x44000000, 0x4C000405, 0x58000001, 3
rank, enough = ctypes.c_int(), ctypes.c_int()
mpi.MPI_Init_thread(None, None, MULTIPLE, ctypes.byref(rank))
mpi.MPI_Comm_rank(WORLD, ctypes.byref(rank))


def timer():
    return time.time(), time.perf_counter()


while not enough.value:
    began = timer()
    helper = threading.Thread(target=lambda: time.sleep(time.time_ns() // 1000 % 97 / 1e4))
    helper.start()
    while helper.is_alive():
        timer()
        time.sleep(1e-4)
    if rank.value == 1:
        print(began, timer(), flush=True)
    is_there = ctypes.c_int(rank.value == 0 and os.path.exists("enough"))
    mpi.MPI_Allreduce(ctypes.byref(is_there), ctypes.byref(enough), 1, INT, MAX, WORLD)
mpi.MPI_Finalize()
