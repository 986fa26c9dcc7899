# R42: threads that held a lock across an MPI call could not replay

**How it showed.** Two threads sent under one mutex, each with its own tag. After one killed rank the job ended with code 1. That breaks P7 and P36.

**Cause.** The order of their calls was recorded, and that in which they took the lock was not ([M17](m17-threads-with-windows.md)). Under `MPI_THREAD_SERIALIZED` neither was.

**Fix.** From `MPI_THREAD_SERIALIZED` up, the program's imports of the usual locks are rebound, and those of libraries that call MPI (`intercept/src/thread_locks.rs`). Allocators, interpreters and other programs keep theirs.
Only the times for which a thread holds a lock *and* communicates are ordered (`rank/src/lock_order.rs`), so a sum in a critical section may still race. A change of thread is a record, which names the place that took the lock.
There a replay keeps the thread waiting until the earlier sections have begun. Three cases needed more:

- A thread that found a queue empty must not come sooner in a replay, and find work. So such passes are recorded too.
- Where the journal ends, the last thread may have had further sections. The others wait until the roll call has found every replay at its end.
- A snapshot mostly finds threads blocked at the lock. So each asks only once it has the lock, and gives it back if it is early.

No wait is for good. A thread goes on if all others are blocked, and the order is given up if that happens often, or after 30 s without progress. The replay check then judges, as before.

**Tests.** `threads-lock-ends-job.py` and `calls-under-locks.py` in `tests/bugs/process`. By hand: Fortran, `std::mutex` with and without optimisation, consumers on a condition variable, `-fno-plt` and `-z now`.
LLVM's `critical` is rebound, and has not been run. `tests/programs/locked.c` now blocks on a semaphore, to stay a replay that is stuck.

**Cost.** At those levels, taking and releasing a lock took 56 ns for 20, also in a program that has only one thread in MPI. Each change of thread is a determinant, under `MPI_THREAD_SERIALIZED` too.
A replay that gives the order up has stood still for about a second, or for 30 s if some thread spins or wakes on a timer. The journal has a new kind of record.

**What remains.** Dynamic schedules (`dynamic-calls-end-job.py`, expected to fail), queues whose lock is released before the call, and other locks, Python's among them.
A wait on a condition variable is not seen, so several consumers of one queue in unoptimised C++, where all mutexes are taken at one place, failed in one of four runs.

**Rejected, for all replays that differ.** Another try seldom helps, since each race since the checkpoint would have to end as at first. A halt with `--go-back` would not either: the ranks must
then still repeat all that has been published, from the same determinants, and every rank replays instead of one. It would also keep a program that truly is not deterministic from being named and stopped (P27).

**Attacked** with five kills in each job: recursive, error-checking and robust mutexes, an allocator in the program, condition variables, cancellation, `fork`, signal handlers, locks held at a snapshot,
C++ at `-O0` and `-O2`, Fortran's I/O under `critical`, and Python's threads. That found [M120](m120-lock-is-cancellation-point.md) and [M122](m122-two-locks-at-one-place.md), which remains for mutexes that are not static
(`heap-locks-at-one-place.py`, expected to fail), and [M150](m150-lock-without-call.md).
