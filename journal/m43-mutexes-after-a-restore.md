# M43: a mutex with priority inheritance hangs a restored rank

**How it shows.** Two threads of a restored rank contended for such a mutex, and the job hung.

**Cause.** The mutex has the thread's old id, which glibc keeps (`image/src/threads/tids.rs`), and the kernel looks for that thread. By reading, robust mutexes rely
on that id too, and `pthread_create` hands the kernel the cores of the rank's first machine.

**Open.** No fix has been tried. `pthread_mutexattr_setprotocol` could be ignored, since ranks have no real-time priorities.

**Test.** `tests/bugs/process/inheriting-mutex-hangs.py` is expected to fail.
