# M461: a lock missed a write that kept the file's time

**How it showed.** Another program wrote a large mapped file under its lock, and set the time of modification back, as `cp -p` may. The rank took the lock and read the old byte, with code 0.

**Cause.** The fix of [M301](m301-lock-copies-mapping-again.md) went by that time alone.

**Fix.** The time of the last change of status, which no program can set, must be the same too (`files/src/service/mappings.rs`).

**Test.** `tests/bugs/process/lock-misses-backdated-write.py`.

**Cost.** One more copy after a `chmod` or a new link.

**Attacked** with two ranks that count in a mapped file under its lock, and set its time back after each write, through the faults of [M470](m470-removed-file-has-a-link.md). No count was lost. The writers were ranks, not another program.
