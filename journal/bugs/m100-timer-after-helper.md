# M100: `MPI_Wtime` was not recorded after another thread's call

**How it showed.** Under `MPI_THREAD_SERIALIZED` a helper sent, and was joined. The first thread then read `MPI_Wtime` and reduced that. A replay stopped the job as "not deterministic".

**Cause.** At that level only the last thread to communicate had its clocks recorded.

**Fix.** The first thread's are recorded for good from such a reading on, and so are those of threads that [take turns under a lock](r42-threads-and-a-lock.md) (`rank/src/lock_order.rs`).

**Test.** `tests/bugs/process/timer-after-helper.py`.

**Cost.** Those readings are determinants.

**Attacked** with a first thread that reduces `MPI_Wtime` after each of the programs that attacked R42. Only its polls did harm ([R111](r111-time-after-varying-polls.md)).
