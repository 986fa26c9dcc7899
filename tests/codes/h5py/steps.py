"""Every rank writes its part of chunked datasets, and rank 0 reads them back."""
import h5py
import numpy as np
from mpi4py import MPI

world = MPI.COMM_WORLD
part = np.linspace(0, 1 + world.rank, 20000)
with h5py.File("field.h5", "w", driver="mpio", comm=world) as file:
    for step in range(40):
        for _ in range(400):
            part = np.sin(part) + 1e-4 * step
        file.create_dataset(f"step{step}", (world.size, part.size), "f8", chunks=(2, 5000))[world.rank] = part
if world.rank == 0:
    with h5py.File("field.h5") as file:
        print(*(dataset[:].sum() for dataset in file.values()))
