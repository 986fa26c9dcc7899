# B8: `use mpi_f08` lacked the large-count file calls

- **Found by** independent testing of the MPI library and its interfaces.
- **How it showed.** `mpifort` found no such subroutine, and a binary from MPICH 4.3 did not load.
- **Cause.** MPICH 4.0.2's module and library lack them.
- **Fix.** They are generated with [the other calls that take a buffer](b1-f08-sections.md). Our `mpi_f08.mod` is MPICH's, with interfaces for them, `MPI_Op_create_c` and
  `MPI_Register_datarep_c`. The last has no test, nor has the large-count `MPI_Status_set_elements` that newer binaries may name.
- **Test.** `tests/bugs/mpi/f08-large-counts.py`.
- **Cost.** None.
