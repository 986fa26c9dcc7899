"""Implicit steps of diffusion in a cube, by algebraic multigrid."""
from petsc4py import PETSc

SIDE = 50
matrix = PETSc.Mat().createAIJ(SIDE**3, nnz=(7, 7))
for row in range(*matrix.getOwnershipRange()):
    near = [it for step in (1, SIDE, SIDE**2) for it in (row - step, row + step) if 0 <= it < SIDE**3]
    matrix.setValues(row, [row, *near], [6.01] + [-1] * len(near))
matrix.assemble()
solver = PETSc.KSP().create()
solver.setOperators(matrix)
solver.setType("cg")
solver.getPC().setType("gamg")
solver.setTolerances(rtol=1e-12)
new, old = matrix.createVecs()
old.set(1)
for _ in range(60):
    solver.solve(old, new)
    PETSc.Sys.Print(new.normalize())
    new.copy(old)
