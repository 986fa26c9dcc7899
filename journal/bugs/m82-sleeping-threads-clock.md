# M82: a thread that printed the time every few seconds stopped a replay

**How it showed.** A thread printed `MPI_Wtime` every 4 s, while the first thread read it at each step. The rank had mostly waited for another, so its replay was
much faster. The job stopped as "not deterministic". It had replayed before readings lost their turns ([M8](m8-ordinary-python-and-timers.md)).

**Cause.** The first thread waited only 2 s for the other's earlier reading ([M77](m77-order-of-threads-clocks.md)), but that thread slept as long as at first. Its reading was then raised.

**Fix.** The order is not given up before the time that first lay between the awaited thread's previous reading and this one has passed, and 2 s more, up to two minutes (`rank/src/unnumbered.rs`).

**Test.** `tests/bugs/process/progress-thread-ends-job.py`.

**Cost.** Where a replay does leave a reading out, its one wait is longer by that time. Each reading among threads updates one more map.

**Limits.** A thread that sleeps for over two minutes, or for over 30 s before its first reading, may still be given up on: [M81](m81-raised-time-is-sent.md).
Under `MPI_THREAD_FUNNELED` such a thread's clock is not recorded at all, and a time that it prints stops a replay as it always did.
