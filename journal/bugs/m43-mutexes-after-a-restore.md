# M43: a mutex with priority inheritance hangs a restored rank

**How it shows.** Two threads of a restored rank contended for such a mutex, and the job hung.

**Cause.** The mutex has the thread's old id, which glibc keeps (`image/src/threads/tids.rs`), and the kernel looks for that thread. By reading, robust mutexes rely
on that id too, and `pthread_create` hands the kernel the cores of the rank's first machine.

**Fix.** `pthread_mutexattr_setprotocol` takes `PTHREAD_PRIO_INHERIT` for none, since ranks have no real-time priorities.

**Test.** `tests/bugs/process/inheriting-mutex-hangs.py`.

**Cost.** `pthread_mutexattr_getprotocol` says none too.

**Robust mutexes.** The kernel frees a dying thread's only if they have its real id. So a restored thread writes that into each on its list as it ends (`robust-mutex-stays-locked.py`).
A destructor of thread-specific data that runs after this can no longer unlock one, and the next owner is told `EOWNERDEAD`.

**Cores.** If `pthread_create` gives `EINVAL`, it is tried again with a copy of the attributes that names no cores (`new-thread-lacks-its-core.py`, with a seccomp filter for the smaller machine).
The thread then has its parent's cores. So has one that is bound to a core which no machine has, where glibc would give an error.

**Attacked** by reading, for the cores. glibc has not run the thread's routine when it gives `EINVAL`, so the second attempt cannot run it twice. Nothing was found.
