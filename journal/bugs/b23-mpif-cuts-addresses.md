# B23: with `mpif.h`, `MPI_Aint_add` and `MPI_Aint_diff` gave 32 bits

- **Found by** MPICH's test `f77/rma/aintf`, which did not compile.
- **How it showed.** Without `implicit none` the program compiled, and got a wrong address.
- **Cause.** MPICH 4.0's header, which we ship, does not declare them, so they were default integers.
- **Fix.** `scripts/fill-dist.sh` adds the declarations. A program must be built again.
- **Test.** `tests/bugs/mpi/mpif-address-sum.py`.
- **Cost.** A program that declares them itself must drop that line.
