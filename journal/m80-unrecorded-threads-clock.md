# M80: a clock goes back between a thread that is not recorded and one that is

**How it shows.** A helper that makes no MPI call reads `CLOCK_MONOTONIC`, 600 ms later in the replay than at first. The thread that uses MPI waits for it, reads that clock,
and is given its recorded, earlier time. The code is 0. That breaks P25.

**Cause.** The helper's clock goes on at the true rate from the last replayed reading. It does not enter the runtime, and so is neither held nor part of the floor of
[M76](m76-clock-goes-back-in-a-replay.md). By the code, the same can happen on one thread, across the first MPI call that makes it a recorded one.

**Open.** No fix has been tried. Raising the floor by such readings would stop most replays of programs whose OpenMP threads read a timer and whose first thread prints one.
They would have to be held as well, so every thread's readings would enter the runtime during a replay.

**Test.** `tests/bugs/process/unrecorded-thread-goes-back.py` is expected to fail.
