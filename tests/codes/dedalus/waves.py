"""Burgers' equation on a torus, by a spectral method, with snapshots in HDF5."""
import dedalus.public as d3
import numpy as np

coordinates = d3.CartesianCoordinates("x", "y")
layout = d3.Distributor(coordinates, dtype=np.float64)
bases = [d3.RealFourier(coordinates[name], size=128, bounds=(0, 2 * np.pi), dealias=1.5) for name in "xy"]
u = layout.VectorField(coordinates, name="u", bases=bases)
x, y = layout.local_grids(*bases)
u["g"][0], u["g"][1] = np.sin(x) * np.cos(2 * y), np.cos(x + y)
problem = d3.IVP([u])
problem.add_equation("dt(u) - 0.05 * lap(u) = -u @ grad(u)")
solver = problem.build_solver(d3.RK222)
solver.evaluator.add_file_handler("snapshots", iter=40).add_task(u)
for step in range(80):
    solver.step(2e-3)
    energy = layout.comm.allreduce(float(np.sum(u["c"] ** 2)))
    if layout.comm.rank == 0 and step % 10 == 0:
        print("energy", energy, flush=True)
