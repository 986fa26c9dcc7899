# H911: a rank that awaits a signal in `poll` bars a deferred replay

- **Found by** asking which waits the fix of [H910](h910-alarm-bars-deferred-replay.md) leaves out. The cause and the effect are the same.
- **Cause.** Only sleeps, `pause` and `sigsuspend` go through a loop of ours, in which a snapshot can be taken. The agent interrupts only a thread that computes.
  So a rank that waits in `poll` is not parked. By reading, neither is one in `select` or `sem_wait`, or one whose other threads use MPI.
- **Test.** `tests/bugs/power/poll-bars-deferred-replay.py`, expected to fail.
- **Open.** The reminder's handler meets every such wait, and might take the snapshot. It would have to know that libc holds no lock there, and to convert its frame for another processor.
