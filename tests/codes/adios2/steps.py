"""The ranks write steps of one array, and then each reads them all back."""
import numpy as np
from adios2 import Stream
from mpi4py import MPI

world = MPI.COMM_WORLD
part = np.linspace(0, 1 + world.rank, 20000)
with Stream("field.bp", "w", world) as stream:
    for _ in stream.steps(40):
        for _ in range(400):
            part = np.sin(part) + 1e-4 * stream.current_step()
        stream.write("field", part, [world.size * part.size], [world.rank * part.size], [part.size])
with Stream("field.bp", "r", world) as stream:
    sums = [stream.read("field").sum() for _ in stream.steps()]
if world.rank == 0:
    print(*sums)
