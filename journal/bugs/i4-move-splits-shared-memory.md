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

**The same memory.** A replay that did find it repeated its stores there, for a sum of 3 for 2 (`replay-repeats-shared-stores.py`). A stop was first rejected, since it ends the jobs that only share a table or a lock.
But nothing shows that their replays are right, so the job [now stops](../unrecorded.md#shared-memory-semaphores-and-queues).

**Also rejected, untried.** A private copy until the replay has caught up: no record says which stores came after the last message, so those would still be made twice.
A stop if the contents change during the replay misses the same stores, and would end jobs whose ranks each fill their own part.

## A child's System V objects

**How it showed.** A child that ran again added to a segment twice, with code 0. A child that began after the loss of its machine made a second segment under the key of an earlier child's.

**Fix.** The supervisor of a rank that was lost or moved admits a child only to objects without a key that have been made under it (`rank_supervisor/system_v.rs`). No earlier process can have used those.
Any other use stops the job, also under `--allow-ipc`. A job that is undisturbed is not judged.
A child's use beside its rank's own also demands a checkpoint, since a transcript would not repeat its stores to an object that the replay makes anew.
Under `--allow-ipc` the rank's first process was not watched at first, and such a replay gave 0 for 1. Its filter now picks these calls too, so each waits for the supervisor, as it does without that option.

**Test.** `tests/bugs/process/child-repeats-system-v-stores.py`.

**Not taken.** The launcher could judge children as it does ranks, which would admit a key that nobody has used before. But a child knows neither its rank's home nor the number of its use, and each call would wait for the launcher.

**Cost.** A tool that keeps a segment under a key stops its job if it runs as a child after any loss, move or `restart` of its rank. As a command it does not.

## A child's named semaphores and segments

**How it showed.** A child that ran again posted to a named semaphore twice. A replay that had made its rank's semaphore or segment anew skipped the child that had added to it. Each ended with code 0.

**Fix.** The supervisor sees each such opening in `/dev/shm` (`rank_supervisor/objects.rs`). A child's use of a name that its rank has used demands a checkpoint.
After a loss or move a child may use only a semaphore that its rank has opened since, or that a child has made since with `O_EXCL`, as Python's `multiprocessing` does. One that runs again may use the rank's only if that is new.
The guard already stopped a second run at a changed segment. A POSIX queue needs no rule, since the sandbox refuses `mq_open`.

**Test.** `tests/bugs/process/child-repeats-posix-stores.py`.

**On another machine.** A child that started after a loss made a second segment under an earlier child's name, or a second semaphore if it asked for `O_EXCL` (`later-child-misses-segment.py`: 1 for 2).
The supervisor cannot tell either from a first use. So it tells the launcher, which keeps where each rank's children have left a name until that is removed (`service/childrens_objects.rs`).
After a loss or move, a rank or its child stops the job if it uses such a name anywhere else, or one that only another rank's children have left.

**Cost.** A child's first opening of such a name waits for the launcher, and so does the removal. A child's `shm_open` that only reads is not judged: on another machine it fails with `ENOENT`.
