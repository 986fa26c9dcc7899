"""The ranks append records together, and rank 0 reads them back."""
import numpy as np
from mpi4py import MPI
from netCDF4 import Dataset

world = MPI.COMM_WORLD
part = np.linspace(0, 1 + world.rank, 20000)
with Dataset("field.nc", "w", parallel=True) as file:
    dimensions = [file.createDimension(*it) for it in (("time", None), ("y", world.size), ("x", part.size))]
    field = file.createVariable("field", "f8", dimensions)
    field.set_collective(True)
    for step in range(40):
        for _ in range(400):
            part = np.sin(part) + 1e-4 * step
        field[step, world.rank] = part
if world.rank == 0:
    with Dataset("field.nc") as file:
        print(*file["field"][:].sum(axis=(1, 2)))
