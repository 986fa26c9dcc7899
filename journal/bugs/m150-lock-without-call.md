# M150: a replay stood still at a mutex that was no longer held across calls

**How it showed.** Threads sent under a mutex, and later the same code took it without a call. Another thread woke on a timer. A replay stood still for 30 s, where before the fix of [R42](r42-threads-and-a-lock.md) it took 0.3 s.

**Cause.** A thread whose records have run out waits at the lock for the end of the replay. Passes without a call were recorded only with the next section, and only the first eight in a row.
So a thread waited for an end that could not come without it, and the timer hid that all others were blocked.

**Fix.** Passes are recorded by the next call that communicates, under a lock or not, and each thread's last pass is among them (`rank/src/lock_order.rs`). So a replay lets a thread pass as often as it had before the journal's last call.

**Test.** `tests/bugs/process/lock-without-call-stalls.py`.

**Cost.** Once two threads have called MPI under a lock, each pass takes a lock of the library's, and the next call makes a determinant for each thread that has passed, or up to nine for a new one.
After 64 calls without a message, passes wait for the next message, lest a loop of polls fill the journal.

**Rejected, by reasoning.** Letting such a thread go on freely. It could begin a call that the journal lacks, and wait for its turn with the lock that the others need. What remains is [M151](m151-unrecorded-passes.md).

**Attacked** with five kills in each job, at both thread levels, with and without checkpoints: `critical` and mutexes that only sometimes cover a send, a progress thread that polls under the lock,
wildcard receives beside the passes, and mpi4py with threads. No replay stood still. A buffer that is filled under the lock failed, as it had before: [M160](m160-shared-buffer.md).
