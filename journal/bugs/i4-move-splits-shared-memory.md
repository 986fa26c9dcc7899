# I4: a move split memory that two ranks shared

**Found** by independent testing of replay and process images.

**How it showed.** Two ranks shared a segment by `shm_open`, `mmap` and `shm_unlink`. After a drain each had its own copy, and the sum was wrong, with code 0.

**Cause.** A snapshot took every shared mapping without a name for the process's own.

**Fix.** A mapping of an unlinked segment bars a snapshot, by name, as a writable one did before it was unlinked.

**Tried in vain.** Refusing only if another process's `/proc/*/maps` has the same file. Both ranks were still saved, probably since
the sandbox keeps a rank from looking into another.

**Test.** `tests/bugs/process/move-splits-shared-memory.py`.

**Cost.** A rank that keeps such a segment to itself is not saved either, and replays from its last checkpoint before that.

**Left.** An unlinked semaphore, a `memfd` or an unlinked file elsewhere that two ranks share is still saved as each one's own.
So is a read-only mapping of a segment that still has its name.
