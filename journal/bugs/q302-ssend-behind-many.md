# Q302: a synchronous send waits 250 ms for each message before it

- **Found by** independent testing of flow control. The release has it too. It is what remains of [Q7](q7-ssend-behind-send-stalls.md).
- **How it shows.** A rank has posted all of a sender's receives, and waits for a third rank, as in a barrier. An `MPI_Ssend` behind 40 plain sends then takes 10 s.
- **Cause,** by reading. `wait_for` in `rank/src/streams.rs` serves one message out of turn after `PATIENCE`, and the next wait begins afresh.
- **Fix.** Such a wait marks all messages before the next synchronous one as urgent. The 40 then take 0.4 s, in one run on three loaded cores.
- **Test.** `tests/bugs/mpi/ssend-behind-many.py`.
- **Cost.** The first 250 ms remain. A backlog of 2 MiB or more is not searched, and still costs that for each message.
- **Still open.** `tests/bugs/mpi/ssend-behind-backlog.py` shows it for a backlog of 5 MiB, and is expected to fail.
