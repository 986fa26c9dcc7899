# S110: a stale hint passed for a copy

**How it showed.** A job that [hinted handoff](s2-paused-job-loses-copies.md#without-a-majority) should have saved waited for good, after two outages in a row. No output was wrong.

**Cause.** A hint stays until the next checkpoint, but its log does not grow. In a second outage before that checkpoint, its machine still said that it had the rank. So the last good copy was not handed on,
and once that was destroyed the hint lacked outcomes that had been relied on.

**Fix.** With each rank a machine says how much of the log it has and knows to have been relied on. Whoever has a hint with less deletes it, and so has room for a new one. It does so only on the word of a machine with a better copy.

**What failed.** Telling a stale hint by the roll calls. Spares take hints too, and hear none: 14 of 20 timings still lost the job.

**Test.** `hints_from_an_earlier_outage_are_not_taken_for_copies` in the simulator's `pauses`.

**Cost.** A stamp for each rank in one frame, which in a pool of over 32 machines goes to a few more.
