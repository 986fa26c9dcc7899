# M160: a buffer that threads fill under a lock does not replay

**How it shows.** Threads append to one buffer in a critical section, and whichever finds it full sends it. After one lost rank the job stops with code 1, as "not deterministic".
It does so under `MPI_THREAD_SERIALIZED` and `MPI_THREAD_MULTIPLE`, and did before the fix of [M150](m150-lock-without-call.md).

**Cause.** [R42](r42-threads-and-a-lock.md)'s fix orders the times for which a thread holds the lock and communicates. Passes without a call have no order among themselves, and here they decide what the message holds.

**Test.** `tests/bugs/process/shared-buffer-ends-job.py`, expected to fail.

**No fix has been tried.** Every pass would have to be ordered, at the cost of a determinant for each change of thread, also where the lock only guards a sum.
