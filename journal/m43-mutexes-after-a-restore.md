# M43: a mutex with priority inheritance hangs a restored rank

**How it shows.** Two threads of a restored rank contended for such a mutex, and the job hung.

**Cause.** The mutex has the thread's old id, which glibc keeps (`image/src/threads/tids.rs`), and the kernel looks for that thread. By reading, robust mutexes rely
on that id too, and `pthread_create` hands the kernel the cores of the rank's first machine.

**Fix.** `pthread_mutexattr_setprotocol` takes `PTHREAD_PRIO_INHERIT` for none, since ranks have no real-time priorities.

**Test.** `tests/bugs/process/inheriting-mutex-hangs.py`.

**Cost.** `pthread_mutexattr_getprotocol` says none too.

**Open.** The kernel frees a dying thread's robust mutexes only if they have its real id (`robust-mutex-stays-locked.py`, expected to fail). No fix has been tried for that, nor for the cores.
