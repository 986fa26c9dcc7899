# M80: a clock goes back between a thread that is not recorded and one that is

**How it shows.** A helper that makes no MPI call reads `CLOCK_MONOTONIC`, 600 ms later in the replay than at first. The thread that uses MPI waits for it, reads that clock,
and is given its recorded, earlier time. The code is 0. That breaks P25.

**Cause.** The helper's clock goes on at the true rate from the last replayed reading. It does not enter the runtime, and so is neither held nor part of the floor of
[M76](m76-clock-goes-back-in-a-replay.md). By the code, the same can happen on one thread, across the first MPI call that makes it a recorded one.

**Tried, and undone.** Every thread's readings of shared clocks were recorded, as they are under `MPI_THREAD_MULTIPLE`. The script then passed, and so did those of [M8](m8-ordinary-python-and-timers.md).
But a worker that spins on the clock until the first thread is done then raised the time that the first thread sends ([M81](m81-raised-time-is-sent.md)): that job was stopped in three of four runs, and in none of four before.
Replays also stood still for 30 s, and three threads took 7.7 s for 0.3 s to read a timer a million times each.

**Open.** Holding such a thread's clock at the next recorded reading has not been built. It must be let go for a thread that waits for the clock, so it would only cover short delays, and deadlines that it works out would come early.

**Test.** `tests/bugs/process/unrecorded-thread-goes-back.py` is expected to fail.
