# Q302: a synchronous send waits 250 ms for each message before it

- **Found by** independent testing of flow control. The release has it too. It is what remains of [Q7](q7-ssend-behind-send-stalls.md).
- **How it shows.** A rank has posted all of a sender's receives, and waits for a third rank, as in a barrier. An `MPI_Ssend` behind 40 plain sends then takes 10 s.
- **Cause,** by reading. `wait_for` in `rank/src/streams.rs` serves one message out of turn after `PATIENCE`, and the next wait begins afresh.
- **Open.** No fix has been tried. Such a wait could set the stream's `urgent_until` to the end of what is visible, as a probe does.
- **Test.** `tests/bugs/mpi/ssend-behind-many.py`, which is expected to fail.
