# M543: another thread's processor clock began again at a restore

**How it showed.** After a restore, an id from `pthread_getcpuclockid` for another thread could not be read, and a new one began at zero. The code was 0.

**Cause.** The id holds the kernel's id of the thread. [M471](m471-own-ids-after-restore.md) covered only a thread's own clock.

**Fix.** Each clock that has been so named keeps its first id, and goes on after a restore as the other processor clocks do (`intercept/src/clocks/threads.rs`). The table has room for 4,096.

**Test.** `tests/bugs/process/other-threads-clock-restarts.py`.

**Cost.** A checkpoint reads each such clock.
