# M120: a cancelled thread ended in `pthread_mutex_lock` at a snapshot

**How it showed.** A thread with a pending cancellation went on locking a mutex, which is no cancellation point. At the first snapshot it ended there, without any fault.
The job gave a wrong answer with code 0, or aborted where C++ allows no unwinding.

**Cause.** [R42](r42-threads-and-a-lock.md)'s stand-in waits out a snapshot, and did so in libc's `nanosleep`.

**Fix.** It makes the system call itself, which also leaves `errno` alone (`rank/src/lock_order.rs`).

**Test.** `tests/bugs/process/lock-is-cancellation-point.py`.

**Cost.** None.

**Attacked** only with the programs that attacked [M150](m150-lock-without-call.md), which take locks across snapshots but cancel no thread. They held.
