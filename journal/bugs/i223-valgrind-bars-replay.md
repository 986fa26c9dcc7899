# I223: a rank under Valgrind cannot replay

- **Found by** independent testing of [recorded lookups](../name-services.md).
- **How it shows.** After a loss the job stops, and names `.valgrindrc` or one of Valgrind's temporary files. So it did at da218ec9.
- **Cause.** Valgrind uses those by system calls without libc, and a replay stops at such a call on a file that may have changed.
- **Open.** No fix was tried. `tests/bugs/process/valgrind-bars-replay.py` is expected to fail.
