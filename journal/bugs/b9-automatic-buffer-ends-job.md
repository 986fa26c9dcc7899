# B9: `MPI_BUFFER_AUTOMATIC` was accepted, and the first send ended the job

- **Found by** independent testing of the MPI library and its interfaces.
- **How it showed.** "the send needs 100 bytes and 0 are attached".
- **Cause.** It was taken for a buffer of no bytes.
- **Fix.** It has room for any send, since sends are copied to the log anyway. The layer and MPICH's Fortran convert it.
- **Test.** `tests/bugs/mpi/automatic-buffer.py`.
- **Cost.** None.
