# C28: `MPI_Dims_create` gives a program for Open MPI another grid

**Found by** independent testing of the clients.

**How it shows.** Open MPI 4 and 5 split 72 ranks as 12 by 6, and 240 as 20 by 12. Here the same binary gets 9 by 8, and 16 by 15. Of the counts up to 4,096 in two to four dimensions, 149 cases differ; none differs from MPICH. The standard allows both, but a model that reads one restart file for each rank, written under Open MPI, would take other tiles for its own. No document says so.

**Cause.** `balance` in `crates/mpi/src/topology.rs` follows MPICH, whichever MPI the program was built for.

**Fix.** A program for Open MPI gets its factors: each prime, from the largest, goes to the dimension that is then the smallest. It costs nothing.

**Test.** `tests/bugs/mpi/open-mpi-grid.py`.
