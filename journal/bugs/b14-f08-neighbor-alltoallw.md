# B14: `MPI_Neighbor_alltoallw` on a Cartesian communicator ended the job

- **Found by** independent testing of the clients and language bindings.
- **How it showed.** Only with `use mpi_f08`.
- **Cause.** MPICH's binding counts the datatypes as for a distributed graph.
- **Fix.** [Our own binding](b1-f08-sections.md) passes the arrays as they are.
- **Test.** `tests/bugs/mpi/f08-sections.py`.
- **Cost.** None.
