# S111: a spare took too few hints

**How it showed.** Without a majority, a job on three machines with a spare lost ranks that a machine which could not even join would have saved. No output was wrong.

**Cause.** A member took one machine's worth of [hints](s2-paused-job-loses-copies.md#without-a-majority), beside what it holds. But a spare holds nothing.

**Fix.** A spare takes as many as a machine that cannot join.

**Test.** `a_spare_takes_the_copies_of_three_machines_without_a_majority` in the simulator's `pauses`. Only its form with nine ranks was seen to fail.

**Cost.** A spare may keep three machines' copies until the next checkpoint.
