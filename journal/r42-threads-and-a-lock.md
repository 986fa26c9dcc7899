# R42: threads that hold a lock across an MPI call cannot replay

**How it shows.** Two threads sent under one mutex, each with its own tag. After one killed rank the job ended with code 1. That breaks P7 and P36.

**Cause.** The order of their calls is recorded, and that in which they take the lock is not ([M17](m17-threads-with-windows.md)).

**Open.** No fix has been built. Each turn would have to name the lock that its thread holds, and a replay would make a thread wait at that lock while the next turn under it is another's.
That means standing in for every `pthread_mutex_lock` of every program, allocators' included, and separately for `omp critical`, OpenMP's locks and Python's. It would not help a queue of work, or programs below `MPI_THREAD_MULTIPLE`.

**Test.** `tests/bugs/process/threads-lock-ends-job.py` is expected to fail.
