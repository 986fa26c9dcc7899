"""Veros's own circumpolar channel, for some weeks, with a restart file at the end."""
import importlib

from mpi4py import MPI
from veros import runtime_settings

runtime_settings.update(backend="numpy", num_proc=(2, MPI.COMM_WORLD.size // 2), linear_solver="scipy")
# Its import fixes the settings.
model = importlib.import_module("veros.setups.acc").ACCSetup(override={"runlen": 30 * 86400, "restart_output_filename": "restart.h5"})
model.setup()
model.run()
