# M18: the Open MPI layer overflowed a buffer, and refused `MPI_PROC_NULL`

**How it showed.** `MPI_Comm_get_name` wrote up to 128 bytes into Open MPI's 64. `MPI_PROC_NULL` among a distributed graph's neighbours ended the job.

**Cause.** The generator had no rule for names of objects, nor for `sources` and `destinations`.

**Fix.** It has both (`crates/abi/build/calls.rs`), for communicators, types and windows. `MPI_Cart_sub` that keeps no dimension now gives
each of an Open MPI program's ranks a communicator.

**Test.** `tests/bugs/mpi/open-mpi-layer.py`.

**Cost.** None.
