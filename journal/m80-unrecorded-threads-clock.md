# M80: a clock goes back between a thread that is not recorded and one that is

**How it shows.** A helper that makes no MPI call reads `CLOCK_MONOTONIC`, 600 ms later in the replay than at first. The thread that uses MPI waits for it, reads that clock,
and is given its recorded, earlier time. The code is 0. That breaks P25.

**Cause.** The helper's clock goes on at the true rate from the last replayed reading. It does not enter the runtime, and so is neither held nor part of the floor of
[M76](m76-clock-goes-back-in-a-replay.md). By the code, the same can happen on one thread, across the first MPI call that makes it a recorded one.

**Tried, and undone.** Every thread's readings of shared clocks were recorded, as they are under `MPI_THREAD_MULTIPLE`. The script then passed, and so did those of [M8](m8-ordinary-python-and-timers.md).
But a worker that spins on the clock until the first thread is done then raised the time that the first thread sends ([M81](m81-raised-time-is-sent.md)): that job was stopped in three of four runs, and in none of four before.
Replays also stood still for 30 s, and three threads took 7.7 s for 0.3 s to read a timer a million times each.

**Proof that no fix is possible,** for a library that does not see threads' loads and stores. Take this program. The first thread reads the time *s*, prints it, and starts a helper. If the helper wins a race for a variable,
it spins until its clock has passed *s* + 1. The first thread joins it, reads the time *t*, and prints that. Let the helper lose in the first run, so that *t* < *s* + 1, and let both lines be published. Then let it win in the replay,
which no record of calls can prevent, since the race is decided before the helper makes one. The replay must print *s* again, so one of three things happens:

1. The helper's clock never passes *s* + 1, and the job hangs.
2. It does, and the first thread is given *t*. The clock has gone back.
3. It does, and the first thread is given a later time. That is not what was published, and no rollback can take that back, so the job must stop (P27).

Each breaks a promise, whichever clocks are recorded. It remains to choose. The second is wrong only if the program then compares the two threads' times. It does that in its own memory, so up to there
the library sees the same calls from one that does and from one that does not. Any rule that stops the first therefore stops the second, which is right today, as is every job with a progress bar's thread and a printed time.
The attempt above showed that. So *t* is given. Only running a rank's threads one at a time, with each switch recorded, would avoid the choice.

**Rejected.** Holding such a thread's clock at the next recorded reading would cover a helper that is merely late. But the deadlines that it works out would come early, and a sleep would seem shorter than it was,
in programs that are right today.

**Test.** `tests/bugs/process/unrecorded-thread-goes-back.py` is expected to fail.
