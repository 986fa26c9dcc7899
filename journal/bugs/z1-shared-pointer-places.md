# Z1: shared file pointers and atomic mode wrote nothing in a read-only or home folder

- **Found by** independent testing of the clients.
- **How it showed.** `MPI_File_write_shared` left 0 of 40 records, with code 0. The calls returned an error, which the default handler of files passes over.
- **Cause.** `mpi/src/file/shared.rs` kept the lock and the pointer only in the job's directory, under a hidden name. That directory may be read-only, and a home folder takes no hidden names.
- **Fix.** They lie in the job's directory, without the dot at home, or else beside the file. The launcher refuses all ranks alike, so they settle on one place.
  Any other failure of those files stops the job, since the program has no part in them. A file that is only read takes no lock in atomic mode.
- **Test.** `tests/bugs/mpi/shared-pointer-places.py`.
- **Cost.** Each rank that has used the pointer removes it, where the first did.
