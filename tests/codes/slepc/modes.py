"""A membrane's modes near several frequencies, with MUMPS for the factors."""
from petsc4py import PETSc
from slepc4py import SLEPc

SIDE = 250
PETSc.Options().insertString("-st_type sinvert -st_pc_type lu -st_pc_factor_mat_solver_type mumps -eps_hermitian -eps_tol 1e-12")
matrix = PETSc.Mat().createAIJ(SIDE**2, nnz=(5, 5))
for row in range(*matrix.getOwnershipRange()):
    near = [it for it in (row - 1, row + 1, row - SIDE, row + SIDE) if 0 <= it < SIDE**2]
    matrix.setValues(row, [row, *near], [4 + row / SIDE**2] + [-1] * len(near))
matrix.assemble()
for target in range(1, 9):
    solver = SLEPc.EPS().create()
    solver.setOperators(matrix)
    solver.setTarget(target / 10)
    solver.setFromOptions()
    solver.solve()
    PETSc.Sys.Print(solver.getEigenvalue(0).real)
    solver.destroy()
