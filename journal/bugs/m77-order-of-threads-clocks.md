# M77: a replay lost the order of different threads' clock readings

**How it showed.** Under `MPI_THREAD_MULTIPLE` two threads each load the latest time from an atomic variable, and then read `MPI_Wtime`. One was late in the replay, was given its
first run's reading, and saw the clock go back. The code was 0. That breaks P36, which held here before the fix of [M8](m8-ordinary-python-and-timers.md).

**Cause.** Since that fix a reading takes no turn.

**Fix.** The floor of [M76](m76-clock-goes-back-in-a-replay.md) is the process's, so no order of threads lets the clock go back (`rank/src/unnumbered.rs`). Three rules keep it from changing times that are sent:

- A reading waits until other threads have had their earlier ones of that clock. They may never ask for them, so the replay gives the order up once one is 2 s later than twice the time that first led up to it.
  For the first reading at a place outside parallel regions, which is seldom left out, that is 30 s. Time in which the process stood still does not count.
- A thread that has never communicated, other than the first, is then held at the others' next reading. In a dynamic loop it would run ahead into its readings of later steps.
- The repetitions of a reading in a tight loop have no records to wait for. So the last one gets a record before another thread's reading, a message or a snapshot.

**Tests.** `clock-order-among-threads.py`, `late-thread-goes-back.py`, `late-thread-ends-job.py` and, for the last rule, `tight-timers-among-threads.py` in `tests/bugs/process`.

**Cost.** A replay of such a program whose readings vary stands still for 2 s, or seldom 30 s, once. A time that is sent after that may have been changed, which stops the job: [M81](m81-raised-time-is-sent.md).

**Wrong guess.** A rank that moves in the middle of a replay has readings in its image that its new journal shows again. Found a second time after they were given, they were waited for in vain, and the job stopped
in about one of fifteen moves of `history.py --workloads threads --only shut_down`. Such a process now searches all of its journal at once.

**Limits.** Threads that are not recorded have no part in the floor: [M80](m80-unrecorded-threads-clock.md). Different clocks are not ordered against each other.

**Attacked.** A thread that sleeps between its readings, beside one whose replay is fast, stopped the job: [M82](m82-sleeping-threads-clock.md). The readings that were found twice have no test of their own:
that takes a restored rank with a journal, which a unit test cannot make.
