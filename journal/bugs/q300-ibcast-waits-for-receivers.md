# Q300: a long non-blocking collective waits for the other ranks

- **Found by** independent testing of [flow control](../flow-control.md), before its release.
- **How it shows.** `MPI_Ibcast` of more than a lead returns only once the others have joined. With 24 MiB, a lead of 8 and receivers that come 4 s late, the call took 4.2 s each time, and 0.1 s in the release. Receivers that first wait for a file stall the root for 15 s a lead.
- **Cause.** An open request stood for one message, but a collective sends many pieces for one.
- **Fix.** Each open request also stands for the most that one non-blocking collective of that rank has sent (`mpi/src/progress.rs`).
- **Test.** `tests/bugs/mpi/ibcast-waits-for-receivers.py`.
- **Cost.** After one such collective, a rank with many open requests may get that much further ahead for each.
