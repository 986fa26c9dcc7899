# M1: with `--wdir`, shared file pointers overwrote each other's records

**How it showed.** Two programs of one job, in different directories, called `MPI_File_write_shared` on one file. It had 10 of 20 records, with exit code 0.

**Cause.** Each rank kept the pointer and the lock of atomic mode in its own program's directory, so each directory had its own.

**Fix.** The file's first rank chooses the path, and sends it round in the exchange that opens the file (`crates/mpi/src/file/mod.rs`).

**Tests.** `tests/bugs/mpi/shared-pointer-wdir.py` and `tests/bugs/histories/shared-pointer-two-folders.sh`.

**Cost.** One path more in a message of `MPI_File_open`.
