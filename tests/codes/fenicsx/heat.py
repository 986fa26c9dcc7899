"""The heat equation by finite elements. A first run compiles its forms."""
import ufl
from dolfinx import fem, mesh
from dolfinx.fem.petsc import LinearProblem
from mpi4py import MPI

space = fem.functionspace(mesh.create_unit_cube(MPI.COMM_WORLD, 32, 32, 32), ("Lagrange", 1))
old, new, test = fem.Function(space), ufl.TrialFunction(space), ufl.TestFunction(space)
old.interpolate(lambda x: x[0] * x[1] + x[2] ** 2)
options = {"ksp_type": "cg", "pc_type": "gamg", "ksp_rtol": 1e-13}
operator = (new * test + 1e-3 * ufl.dot(ufl.grad(new), ufl.grad(test))) * ufl.dx
problem = LinearProblem(operator, old * test * ufl.dx, petsc_options=options, petsc_options_prefix="heat")
energy = fem.form(old**2 * ufl.dx)
for _ in range(20):
    old.x.array[:] = problem.solve().x.array
    total = MPI.COMM_WORLD.allreduce(fem.assemble_scalar(energy))
    if MPI.COMM_WORLD.rank == 0:
        print(total, flush=True)
