"""Waves on a ring of ranks, with mpi4py and numpy.

    pip install mpi4py numpy
    holdfast run -n 8 python3 waves.py 2000

Arrays travel as buffers, and the report as pickled objects. The last field is saved in waves.npy.
"""

import hashlib
import sys

import numpy as np
from mpi4py import MPI

ROWS, COLUMNS, REPORT_EVERY = 32, 128, 50

steps = int(sys.argv[1]) if len(sys.argv) > 1 else 2000
ring = MPI.COMM_WORLD.Create_cart([MPI.COMM_WORLD.size], periods=[True])
below, above = ring.Shift(0, 1)

height = np.random.default_rng(ring.rank).random((ROWS + 2, COLUMNS))
inner = height[1:-1]
speed = np.zeros_like(inner)
trajectory = hashlib.sha256()

for step in range(1, steps + 1):
    MPI.Request.Waitall([
        ring.Irecv(height[0], below, 0),
        ring.Irecv(height[-1], above, 1),
        ring.Isend(height[-2], above, 0),
        ring.Isend(height[1], below, 1),
    ])
    speed += 0.2 * (height[:-2] + height[2:] + np.roll(inner, 1, 1) + np.roll(inner, -1, 1) - 4 * inner)
    inner += speed
    trajectory.update(inner[0].tobytes())

    if step % REPORT_EVERY == 0:
        crest = np.array(inner.max())
        ring.Allreduce(MPI.IN_PLACE, crest, MPI.MAX)
        digests = ring.gather(trajectory.digest())
        if ring.rank == 0:
            combined = hashlib.sha256(b"".join(digests)).hexdigest()[:16]
            print(f"step {step:7}  crest {float(crest)!r:20}  trajectory {combined}", flush=True)

whole = np.empty((ring.size * ROWS, COLUMNS)) if ring.rank == 0 else None
ring.Gather(inner, whole)
if ring.rank == 0:
    np.save("waves.npy", whole)
