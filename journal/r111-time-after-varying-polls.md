# R111: a time that is read after a varying number of polls may not replay

**How it shows.** The main thread polls until a helper is done, and later sends a time. After a lost rank the job stopped as "not deterministic". Before the fix of [M75](m75-varying-polls.md) such a program could not replay either.

**Cause.** A thread's [reading](m8-ordinary-python-and-timers.md) is known by how many messages it has sent and taken. A replay that leaves the loop early takes those of the remaining polls later,
so it looked for the reading under a lower count, and made a new one.

**Fix, of a part.** Those messages count from when their polls are passed over (`rank/src/poll_runs.rs`), which is at the next send, outcome, or wait that needs a message.

**Tests.** `time-after-fewer-polls.py` in `tests/bugs/process`; and `time-straight-after-polls.py`, which is expected to fail.

**Cost.** None.

**What remains.** Until then a reading cannot be told from one inside the loop. Not counting what polls take would cure that, but widen [M79](m79-shared-timer.md) for programs that receive by polling, which replay today. That was built, let such a time replay in 17 of 17 runs, and was taken out for this reason.

**Attacked** with five kills in each job, in C and with mpi4py: polls that take messages until a helper is done, then a barrier, then a reduced `MPI_Wtime`. It held.
