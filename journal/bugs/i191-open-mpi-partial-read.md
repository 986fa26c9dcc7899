# I191: a read of a part of an elementary type fails, though Open MPI carries it out

- **Found by** independent testing of the clients, with [B172](b172-open-mpi-leniency.md).
- **How it shows.** `MPI_File_read` of two bytes in a view of `MPI_INT` returns an error. The standard forbids the call.
- **Cause.** `extent` in `mpi/src/file/access.rs` applies MPICH's check to every interface.
- **Open.** No fix was tried: it needs to know where Open MPI leaves the file pointers. `tests/bugs/mpi/open-mpi-partial-read.py` is expected to fail.
