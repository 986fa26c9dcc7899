# M77: a replay lost the order of different threads' clock readings

**How it showed.** Under `MPI_THREAD_MULTIPLE` two threads each load the latest time from an atomic variable, and then read `MPI_Wtime`. One was late in the replay, was given its
first run's reading, and saw the clock go back. The code was 0. That breaks P36, which held here before the fix of [M8](m8-ordinary-python-and-timers.md).

**Cause.** Since that fix a reading takes no turn.

**Fix.** A recorded reading waits until the other threads have had those that precede it in the journal. They may never ask for them, so after 2 s
the replay gives the order up (`rank/src/unnumbered.rs`). The test is `clock-order-among-threads.py` in `tests/bugs/process`.

**Cost.** A replay of such a program whose readings vary stands still for 2 s, once.

**Open.** A thread that is later than that, or that waits for a lock ([R42](r42-threads-and-a-lock.md)), cannot be told from one that leaves its reading out, so the order is lost
(`late-thread-goes-back.py`, expected to fail). Nor are readings ordered against other threads' MPI calls, nor the repetitions of one in a tight loop.
