# Q300: a long non-blocking collective waits for the other ranks

- **Found by** independent testing of [flow control](../flow-control.md), before its release.
- **How it shows.** `MPI_Ibcast` of more than a lead returns only once the others have joined. With 24 MiB, a lead of 8 and receivers that come 4 s late, the call took 4.2 s each time, and 0.1 s in the release. Receivers that first wait for a file stall the root for 15 s a lead.
- **Cause.** An open request stood for one message, but a collective sends many pieces for one.
- **Fix.** A non-blocking collective waits for no lead, wherever it is carried forward. The wait for its request does, as for a send ([Q301](q301-stall-for-each-receiver.md)).
  At first each open request stood for the most that one such collective had sent. That still held a start up behind earlier messages, and loosened the bound for all other requests.
- **Test.** `tests/bugs/mpi/ibcast-waits-for-receivers.py`.
- **Cost.** That of Q301.
