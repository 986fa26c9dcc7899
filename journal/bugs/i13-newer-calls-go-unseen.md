# I13: `openat2` and `pidfd_spawn` went unseen

- **Found by** independent testing of other systems.
- **How it showed.** A replay doubled the lines of a log, with code 0.
- **Cause.** Neither function was redirected.
- **Fix.** `openat2` becomes `openat`. With `resolve` flags it gives `ENOSYS` for the job's files. `pidfd_spawn` and `pidfd_spawnp` become `posix_spawn` and `pidfd_open`.
- **Test.** `openat2-is-unprotected.py` and `pidfd-spawn-runs-children-twice.py` in `tests/bugs/process`. Before glibc 2.43 the first goes through `syscall`.
- **Left.** `pidfd_spawn` gives an error although its child has started, if no descriptor is free, or if `SIGCHLD` is ignored and the child has ended at once.
