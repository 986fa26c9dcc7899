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

## A replay

**How it showed.** One of two such ranks was killed after `shm_unlink`. Its replay made a new segment, and the sum was 1 for 2, with code 0.

**Fix.** A rank locks a byte of `/dev/shm` for each file that it maps there, and records the file's identity (`crates/intercept/src/segments.rs`). A replay that gets another file stops the job
and names it, if another rank has the first one's lock or had it then. Descriptors that pass by `sendmmsg` or `recvmmsg` are noted too, which has no test.

**Test.** `tests/bugs/process/replay-splits-shared-memory.py`.

**Left.** A replay that does find the same memory repeats its stores there, and reads newer values. Stderr says that shared memory is not recorded.
A stop for that too was rejected: it would end the jobs that only share a table or a lock, which replay today.
`replay-repeats-shared-stores.py`, which is expected to fail, gets a sum of 3 for 2, with code 0.

**Also rejected, untried.** A private copy until the replay has caught up: no record says which stores came after the last message, so those would still be made twice.
A stop if the contents change during the replay misses the same stores, and would end jobs whose ranks each fill their own part.
