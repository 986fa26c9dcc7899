# I4: a move split memory that two ranks shared

**Found** by independent testing of replay and process images.

**How it showed.** Two ranks shared a segment by `shm_open`, `mmap` and `shm_unlink`. After a drain each had its own copy, and the sum was wrong, with code 0.

**Cause.** A snapshot took every shared mapping without a name for the process's own.

**Fix.** A mapping of an unlinked segment bars a snapshot, by name, as a writable one did before it was unlinked. So does a read-only one.

Other files without a name look just like a rank's own, so `crates/intercept/src/sharing.rs` notes how the rank came by each. One that it has opened by a name, or passed through a socket, bars a snapshot.
So does one that it has made, unless it removed the name before it next heard from any rank.

**Tried in vain.** Refusing only if another process's `/proc/*/maps` has the same file. Both ranks were still saved, probably since
the sandbox keeps a rank from looking into another. The rule of messages alone also refused a semaphore that a rank keeps to itself across a barrier.
So whoever opens one takes a `flock`, which its maker looks for.

**Tests.** `tests/bugs/process/move-splits-shared-memory.py` and `move-splits-nameless-memory.py`. None passes a `memfd`: the sandbox refused the abstract socket between two ranks.

**Cost.** A rank that keeps such a segment to itself is not saved either, and replays from its last checkpoint before that.

**Left,** from reading the code. What passes through shared memory is not recorded, as stderr says, so the replay of one such rank need not find the other's memory again.
A file that is passed by `sendmmsg`, or before the process joins, is not noted.
