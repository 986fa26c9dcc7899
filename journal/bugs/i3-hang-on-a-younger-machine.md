# I3: a rank hung on a machine that was booted later

**Found** by independent testing of histories under faults, on machines with unlike uptimes.

**How it showed.** After a drain the job said `running` and made no step. An `MPI_Ssend` to the moved rank was queued behind another message.

**Cause.** `wait_for` kept the monotonic time at which it began across the snapshot. On the new machine that lay in the future,
so the wait never grew old enough to serve other senders.

**Fix.** A beginning in the future is moved to now. On an older machine the wait only becomes impatient early, and that choice is recorded.
The times in `polling.rs`, `poll_runs.rs`, `readings.rs`, `journal.rs` and `lull.rs` were read for the same mistake: each is bounded or dropped.

**Test.** `tests/bugs/process/hang-on-a-younger-machine.py`.

**Cost.** None.
