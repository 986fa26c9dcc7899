# Z6: a receive that nobody waited for was never filled

- **Found by** independent testing of the clients.
- **How it showed.** A ring used one request for its receive and its send, and then called a barrier. On 12 ranks 90 of 120 halos were stale, with code 0. MPICH fills them during the barrier.
- **Cause.** `mpi/src/progress.rs` took messages only for receives that were awaited or freed.
- **Fix.** A blocking collective ends with a poll for the receives that the program has not asked about. The poll is recorded, so a replay fills them in the same call.
  With that alone, 1 of 24 runs on crowded cores had a stale halo, whose message trailed the barrier. So if the program has put another request where such a receive's was
  (`mpi/src/overwritten.rs`), the poll first waits up to a second. Then 0 of 60 had one. What is left is [B180](b180-receive-trails-barrier.md).
- **Rejected.** Stopping the job in `MPI_Finalize` if such a receive was filled late: harmless programs leak requests too.
- **Test.** `tests/bugs/mpi/forgotten-receive.py`.
- **Cost.** A program that keeps a receive posted across a blocking collective now has a determinant there. If it also copies requests out of one variable, and the message is sent only later, a rank waits for a second once in its life.
