# M301: each lock had a whole mapped file read again

**How it showed.** With `PRAGMA mmap_size`, each query of a 30 MB SQLite database took 0.2 s, and all of it passed through the rank's log.

**Cause.** A lock counts as a change, since its last holder may have been no rank ([M11](m11-file-locks.md)), and since the fix of [M40](m40-mapping-misses-writes.md) a mapping is refreshed after every file call.

**Fix.** For a mapped file over 1 MiB it does not count if the file has the time of modification that it had at the last lock, and that was then over 3 s old. No later `write` can have the same.

**Test.** `tests/bugs/process/lock-copies-mapping-again.py`: 50 locks read 2 copies, and 101 without the fix.

**Cost.** If a program outside the job stores through its own mapping of such a file, a lock shows that only once the file's time moves.
A file that is being written is still copied at each lock: a transaction on that database takes 0.4 s. Leave `mmap_size` at 0 there.

**Attacked** with a writer that sets the file's time back, which found [M461](m461-lock-misses-backdated-write.md). The cost above is [M460](m460-lock-copies-written-mapping.md).
