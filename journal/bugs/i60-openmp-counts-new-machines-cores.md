# I60: `omp_get_num_procs` changed after a move

- **Found by** a review of the documents' limits.
- **How it showed.** A rank counted the cores of its new machine, so a replay that sent the count ended the job.
- **Cause.** GNU's OpenMP asks `pthread_getaffinity_np`, which makes its own system call.
- **Fix.** For the calling thread that is now `sched_getaffinity`, which is recorded.
- **Test.** `tests/bugs/process/core-count-changes.py`.
