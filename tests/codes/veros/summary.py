"""Prints the size and the zeros of each field in the restart file, so that a hole shows."""
import h5py
import numpy as np

with h5py.File("restart.h5") as file:
    for name in ("temp", "salt", "u", "v", "tke", "eke"):
        field = file["core"][name][:]
        print(np.abs(field).sum(), np.count_nonzero(field))
