# R111: a time that is read after a varying number of polls did not replay

**How it showed.** The main thread polls until a helper is done, and later sends a time. After a lost rank the job stopped as "not deterministic". Before the fix of [M75](m75-varying-polls.md) such a program could not replay either.

**Cause.** A thread's [reading](m8-ordinary-python-and-timers.md) is known by how many messages it has sent and taken. A replay that leaves the loop early takes those of the remaining polls later,
so it looked for the reading under a lower count, and made a new one.

**Fix.** Those messages count from when their polls are passed over (`rank/src/poll_runs.rs`), which is at the next send, outcome, or wait that needs a message.
Until then the replay may still be in the loop. So a thread that comes to a place at which the journal has no reading under its count is given those that were made there after one of the
remaining messages of that run (`rank/src/unnumbered/after_polls.rs`). A replay that polls as at first finds each reading under its own count, and is not affected.
That alone failed in one of forty runs on a busy host: where the journal ended, a replay that polled for longer took a message afresh, and so passed the last reading by.
Such polls now find nothing while a reading is left, until the roll call has found every replay at its end.

**Tests.** `time-after-fewer-polls.py`, `time-after-more-polls.py` and `time-straight-after-polls.py` in `tests/bugs/process`.

**Cost.** For such a reading a replay looks through the rest of the run. If the loop reads the clock at the same place, that is [M79](m79-shared-timer.md).

**Rejected.** Not counting what polls take would widen [M79](m79-shared-timer.md) for programs that receive by polling, which replay today. That was built, let such a time replay in 17 of 17 runs, and was taken out for this reason.

**Attacked** with five kills in each job, in C and with mpi4py: polls that take messages until a helper is done, then a barrier, then a reduced `MPI_Wtime`. It held.

**Attacked** again once a time could follow the polls at once, with kills of one rank, of two, of all and of a machine, and during replays. It held at both thread levels, but for [R351](r351-time-after-answering-polls.md) and
[R352](r352-added-reading-takes-a-later-one.md). With mpi4py it failed where `MPI.Wtime` was called both before and after the wait that followed, since that is one place ([M79](m79-shared-timer.md)).
