# M110: `MPI_Init_thread` hung if a thread had been started before

**How it showed.** A Python that started a thread or a `multiprocessing.Pool` before it imported mpi4py never came past the import on some rank. It came with the fix of [M15](m15-init-abort-freed-receive.md).

**Cause.** The call began before threads were allowed, and so without their lock. If it had to wait in its barrier, it took the lock on waking, and nothing released that.

**Fix.** The barrier is a call of its own, as the start of a session is (`mpi/src/calls/environment.rs`).

**Test.** `tests/bugs/process/thread-before-init-hangs.py`.

**Cost.** None.

**Attacked** with a thread or a pool of processes from before `MPI_Init`, under both kinds of protection, and by reading, which found nothing.
