# M17: threads with windows hung or panicked, and a stuck replay with a spinning thread hung

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| A lock never came | It waited until its target had passed every fence and creation that the origin had, on any window, and another thread may have passed those | It names only its own window. The others served to keep a fence from being a determinant, which since [R1](r1-replay-out-of-turn.md) it is | `tests/bugs/mpi/thread-lock-hang.py` |
| `MPI_Win_wait` panicked | Another thread's put to its own rank had ended what the task waited for, and nobody had carried the task on | A wait first carries on the tasks that can | `tests/bugs/mpi/thread-wait-panic.py` |
| A replay waited for ever, as `running` | Threads had taken a lock of their own in another order, and one spun or woke on a timer | The job stops and names the rank ([how it knows](../threads.md#knowing-that-a-replay-is-stuck)) | `threads_that_spin_…`, `threads_that_poll_…` |

**Cost.** A turn's record has four more bytes, and there is one for each second. A program of the last kind has a race between its threads, and still cannot be replayed.

**Attacked** with three threads on each of three ranks, each with a window of its own, that go through fences, exclusive locks, `MPI_Win_lock_all` and fetches after `MPI_Win_start` out of step with one another.
With six ranks killed at random moments, with checkpoints and without, each of 27,000 increments was made once.
