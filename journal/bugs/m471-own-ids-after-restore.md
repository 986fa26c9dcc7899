# M471: a restored rank could not name itself by its process id or its clocks' ids

**How it showed.** After a restore `setpriority`, `prlimit`, `sched_getscheduler` and `clock_getcpuclockid` failed for `getpid()`. A clock from that or from `pthread_getcpuclockid`
could not be read, or began again at zero. The code was 0, or the replay was stopped as "not deterministic".

**Cause.** A rank keeps its first process id, which only some calls translated. Those clocks' ids hold the kernel's id of the process or thread.

**Fix.** These calls translate it too (`intercept/src/identity.rs`). The process's clock is `CLOCK_PROCESS_CPUTIME_ID`, and a thread's own is read as `CLOCK_THREAD_CPUTIME_ID` (`clocks.rs`).
For another thread's clock see [M543](m543-other-threads-clock.md).

**Test.** `tests/bugs/process/own-ids-fail-after-restore.py`.

**Cost.** None.

**Attacked** with another thread's clock, which showed M543. By reading, only the rank's own id is translated, and only to its own process, so no call reaches another that could not before.
