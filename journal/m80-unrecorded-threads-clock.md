# M80: a clock goes back between a thread that is not recorded and one that is

**How it shows.** A helper that makes no MPI call reads `CLOCK_MONOTONIC`, 600 ms later in the replay than at first. The thread that uses MPI waits for it, reads that clock,
and is given its recorded, earlier time. The code is 0. That breaks P25.

**Cause.** The helper's clock goes on at the true rate from the last replayed reading. It does not enter the runtime, and so is neither held nor part of the floor of
[M76](m76-clock-goes-back-in-a-replay.md). By the code, the same can happen on one thread, across the first MPI call that makes it a recorded one.

**Tried, and undone.** Every thread's readings of shared clocks were recorded, as they are under `MPI_THREAD_MULTIPLE`. The script then passed, and so did those of [M8](m8-ordinary-python-and-timers.md).
But a worker that spins on the clock until the first thread is done then raised the time that the first thread sends ([M81](m81-raised-time-is-sent.md)): that job was stopped in three of four runs, and in none of four before.
Replays also stood still for 30 s, and three threads took 7.7 s for 0.3 s to read a timer a million times each.

**No replay can be right for every such program.** Let helpers share out items by a dynamic schedule, and spin on the clock for a millisecond in each. The first thread then reads a time *t* and sends it.
A replay may give one helper all the items, and its clock must then pass *t*, or it never ends. The first thread can now be given *t*, which goes back, or a later time, which is not what its receiver has acted on.
Only a record of every race between threads would avoid the choice. The runtime can see that it has to choose, but not whether the program compares the two threads' times.
To raise the time, or to stop the job there, would end the many jobs that never do, and that are right today: any with a progress bar's thread and a printed time. So *t* is given.

**Rejected.** Holding such a thread's clock at the next recorded reading would cover a helper that is merely late. But the deadlines that it works out would come early, and a sleep would seem shorter than it was,
in programs that are right today.

**Test.** `tests/bugs/process/unrecorded-thread-goes-back.py` is expected to fail.
