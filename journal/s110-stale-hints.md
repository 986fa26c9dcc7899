# S110, S111: a stale hint passed for a copy, and a spare took too few

Both lost a job that [hinted handoff](s2-paused-job-loses-copies.md#without-a-majority) should have saved. No output was wrong.

**S110.** A hint stays until the next checkpoint, but its log does not grow. In a second outage before that checkpoint, its machine still said that it had the rank. So the last good copy was not handed on,
and once that was destroyed the job waited for good: the hint lacked outcomes that had been relied on.

**Fix.** With each rank a machine says how much of the log it has and knows to have been relied on. Whoever has a hint with less deletes it, and so has room for a new one. It does so only on the word of a machine with a better copy.

**What failed.** Telling a stale hint by the roll calls. Spares take hints too, and hear none: 14 of 20 timings still lost the job.

**S111.** A member took one machine's worth of hints, beside what it holds. But a spare holds nothing. So a job on three machines with a spare lost ranks that a machine which could not even join would have saved.
Now a spare takes as many as that one.

**Tests.** `hints_from_an_earlier_outage_are_not_taken_for_copies` and `a_spare_takes_the_copies_of_three_machines_without_a_majority` in the simulator's `pauses`.

**Cost.** A stamp for each rank in one frame, which in a pool of over 32 machines goes to a few more. A spare may keep three machines' copies until the next checkpoint.
