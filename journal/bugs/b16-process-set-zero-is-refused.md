# B16: Fortran's `MPI_Session_get_nth_pset` refused set 0

- **Found by** independent testing of the clients and language bindings.
- **How it showed.** With `use mpi` and `mpif.h`: "there is no process set -1".
- **Cause.** MPICH's binding subtracts 1.
- **Fix.** Ours counts from 0, and its length has no null byte, also in `use mpi_f08`. As with `MPI_Waitany`, a program from Debian's MPICH gets what it gets there.
- **Test.** `tests/bugs/mpi/process-sets.py`.
- **Cost.** A program that counted from 1 must count from 0.
