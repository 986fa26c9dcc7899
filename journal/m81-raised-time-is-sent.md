# M81: a time that a replay had to raise stops the job if it is sent

**How it shows.** A thread reads `MPI_Wtime` until a helper is done, which takes 3 s longer in the replay. It reads the clock once more and sends that. The job stops as "not deterministic".

**Cause.** A loop that is held for a second may be waiting for the clock, which must then go on, past the next recorded reading. That one is then raised ([M76](m76-clock-goes-back-in-a-replay.md)).
Readings also change once a replay has given up the order among threads ([M77](m77-order-of-threads-clocks.md)). A changed reading is not recorded, so a later replay may differ from this one too.

**Open.** Added readings that advance ever more slowly would save this program, but a loop that waits for the clock would then never end, and the runtime cannot tell the two apart.
A thread that takes more iterations of a dynamic loop than at first, each of which spins for a millisecond, may need more time than lies before its next recorded reading.
Such a loop, with the time around it reduced at each step, stopped the job in three of four runs. Only a recorded schedule would save it.

**Test.** `tests/bugs/process/long-wait-ends-job.py` is expected to fail.
