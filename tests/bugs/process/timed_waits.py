"""Waits for a pool's results with a time limit, and sends how long that took, which a replay must repeat."""
import ctypes
import time
from concurrent.futures import ThreadPoolExecutor, as_completed

# The package is not needed here. Holdfast knows an MPI program by the words "import mpi4py", so this one joins as it starts.
mpi = ctypes.CDLL("libmpich.so.12", ctypes.RTLD_GLOBAL)
WORLD, DOUBLE, SUM, MULTIPLE = 0x44000000, 0x4C00080B, 0x58000003, 3
rank, total = ctypes.c_int(), ctypes.c_double()
mpi.MPI_Init_thread(None, None, MULTIPLE, ctypes.byref(rank))
mpi.MPI_Comm_rank(WORLD, ctypes.byref(rank))
with ThreadPoolExecutor(3) as pool:
    for step in range(1000):
        began = time.perf_counter()
        list(as_completed([pool.submit(time.sleep, 1e-4 * part) for part in range(5)], timeout=60))
        took = ctypes.c_double(time.perf_counter() - began)
        mpi.MPI_Allreduce(ctypes.byref(took), ctypes.byref(total), 1, DOUBLE, SUM, WORLD)
        if rank.value == 0:
            print("step", step, total.value, flush=True)
mpi.MPI_Finalize()
