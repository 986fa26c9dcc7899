# I191: a read of a part of an elementary type fails, though Open MPI carries it out

- **Found by** independent testing of the clients, with [B172](b172-open-mpi-leniency.md).
- **How it showed.** `MPI_File_read` of two bytes in a view of `MPI_INT` returned an error. The standard forbids the call.
- **Cause.** `extent` in `mpi/src/file/access.rs` applied MPICH's check to every interface.
- **Fix.** A program that was built for Open MPI may read and write such parts. As under Open MPI 5.0.11, the individual pointer goes on at the next byte, and an access at the shared one begins at the start of its elementary type.
- **Test.** `tests/bugs/mpi/open-mpi-partial-read.py`, whose line is what that Open MPI printed.
