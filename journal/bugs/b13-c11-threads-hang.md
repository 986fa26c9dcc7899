# B13: threads from `thrd_create` hung in MPI

- **Found by** independent testing of the clients.
- **How it showed.** Two threads each exchanged a halo under `MPI_THREAD_MULTIPLE`, and the job hung with no fault.
- **Cause.** libc's `thrd_create` does not call the exported `pthread_create`, so the rank seemed to have one thread.
- **Fix.** `thrd_create` is interposed too.
- **Test.** `tests/bugs/process/c11-threads-hang.py`.
- **Left.** The threads that libc starts for `SIGEV_THREAD` are still unseen.
