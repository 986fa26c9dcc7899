# M81: a time that a replay had to raise stops the job if it is sent

**How it showed.** A thread reads `MPI_Wtime` until a helper is done, which takes 3 s longer in the replay. It reads the clock once more and sends that. The job stopped as "not deterministic".

**Cause.** A loop that is held for a second may be waiting for the clock, which must then go on, past the next recorded reading. That one is then raised ([M76](m76-clock-goes-back-in-a-replay.md)).
Readings also change once a replay has given up the order among threads ([M77](m77-order-of-threads-clocks.md)). A changed reading is not recorded, so a later replay may differ from this one too.

**Fix, in part.** That second passes only while all other threads are blocked with no time limit (`rank/src/unnumbered/holding.rs`). Until then the loop more likely waits for one of them. It is held so for at most 10 s and twice
what the replay has taken, and not if another thread has readings on record, since that would give up the order meanwhile.

**Test.** `tests/bugs/process/long-wait-ends-job.py`. `added-wait-goes-back.py` now has the loop that must be let go; by hand it also ended beside a thread that never does, after 11 s.

**Cost.** A replay that does wait for the clock beside such a thread stands still for that long, once. The clocks of threads that are not recorded run on meanwhile ([M80](m80-unrecorded-threads-clock.md)).

**What remains** cannot be fixed without a record of every race. If a race makes only the replay wait for the clock to pass a time that was sent later, it must hang, let the clock go back, or send another time
(`added-wait-for-clock.py`, expected to fail). A thread that takes more iterations of a dynamic loop than at first, each of which spins for a millisecond, is such a case.
With the time around that loop reduced at each step, it stopped the job in three of four runs.

**Attacked** by reading, and with timers around OpenMP loops and tasks, timed waits for futures and wall-time limits, with three kills in each job. Nothing was found.
