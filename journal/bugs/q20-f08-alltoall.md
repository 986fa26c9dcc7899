# Q20: from 17 ranks on, `MPI_Alltoall` into an array section ended the job

- **Found by** independent testing of the clients.
- **How it showed.** With `use mpi_f08`, every rank received into `r(1:4, :)`, which was contiguous on only some. The job ended with "Message truncated".
- **Cause.** `mpi/src/calls/movement.rs` described a section's blocks by a list. Only equal blocks are relayed, so the ranks ran different algorithms.
- **Fix.** Equal blocks stay equal in a section, and the last is checked against its end.
- **Test.** `tests/bugs/mpi/f08-alltoall.py`.
- **Cost.** None.
