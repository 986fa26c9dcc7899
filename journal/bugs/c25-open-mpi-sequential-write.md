# C25: writes to a sequential file are dropped in a program for Open MPI

**Found by** independent testing of the clients.

**How it shows.** Open MPI 4 and 5 carry out `MPI_File_write` and `MPI_File_write_at` on a file that was opened with `MPI_MODE_SEQUENTIAL`, though the standard forbids them. Here they return an error, which few programs look at, so the file is empty and the code is 0. MPICH refuses them too.

**Cause.** `File::extent` in `crates/mpi/src/file/access.rs` refuses them whichever MPI the program was built for.

**Fix.** A program for Open MPI may read and write a sequential file in every way. It costs nothing. A failed file call is still told only by its code, as under other MPIs.

**Test.** `tests/bugs/mpi/open-mpi-sequential-write.py`.
