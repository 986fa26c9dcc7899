# M11: file locks succeeded and excluded nobody

**How it showed.** Two ranks that counted under `flock` came to 100 for 200, with a notice and code 0.

**Cause.** A lock was a one-way request, which the launcher only used for that notice.

**Fix.** The launcher keeps each file's locks by Linux's rules (`files/src/service/locks.rs`): `flock`, record locks, and those of open file descriptions.
They are part of its records. A refused rank asks again, and leaves the files to its other threads meanwhile; the replies replay, and so does the wait.
Locking, unlocking, and a close or exit that may release a lock all wait for the launcher, so no message overtakes them and the next holder sees all writes.

The launcher also holds the kernel's locks on the union of the ranks' (`locking.rs`, `kernel_locks.rs`), so commands, children and other programs exclude ranks and are excluded.
A new launcher takes them again. Taking a lock outdates every cache of the file, since its last holder may have been no rank.
The launcher knows who waits for which record lock, and answers `EDEADLK` to the rank that would close a circle. A signal whose handler lacks `SA_RESTART` ends a wait with `EINTR`.
Whether one came during each pause is a determinant, and a replay raises it at the same point (`intercept/src/interruptions.rs`).

**Tests.** `flock-loses-updates.py`; `locks-follow-linux.py`, which is compared with MPICH and kills the holder; `lock-unseen-by-command.py`; and `lock-waits-never-end.py`, which kills a rank and the launcher.

**Cost.** A round trip for each such call, and for closing a file that the rank has locked. New requests and records. A descriptor at the launcher for each locked file, and a fresh read after each lock.
A rank with such a handler, as any in Python, waits for its replicas at each further attempt.

**Without a launcher** the kernel's locks ended with its process. Now a job's first lock starts a keeper (`keeper.rs`), which shares the open file descriptions that own them. The next launcher gets those from it,
so no lock is free in between, not even for a program that waits. It must show a secret from the job's records, since other jobs run as the same user. A launcher that cannot reach the keeper removes that record,
which ends it, and tries for 3 s to take the locks again. `cancel` and `restart` release them. The keeper also ends when the pool says that the job has, or has been silent for ten minutes.
The tests are `lock-lapses-without-launcher.py` and `lock-outlasts-launchers.py`. The cost is a process, two messages to it each time a file is locked, and that a new run meets the locks of a job that nobody has cancelled.

**Open.** The locks end with the keeper (`lock-lapses-with-keeper.sh`), and are free for a moment when another computer takes over. If the next launcher finds one taken, it says so and
keeps that file's locks among ranks only. It does not refuse, since the holder may be a launcher that stands still.
But that is proof of two holders, so it is on record, and the job ends with 1 under any later launcher (`broken-lock-goes-unseen.py`). That costs a field in the records, and code 1 where the other holder has done no harm.

For these no fix is possible: a local file system forgets all locks as it boots, a server gives up those of a lost client and passes none between clients, and the job may have no other process that reaches the file.
Nor does `attach` refuse a locked file that has changed meanwhile: the last launcher's uncommitted writes, direct writes and children's look the same, and HDF5 locks every file that it writes.

**Attacked** by running two ranks that insert into one SQLite database, and that take turns on one HDF5 file. Both were right.
The kernel's locks, `EDEADLK` and `EINTR` were attacked only by reading, which found nothing.
The keeper was attacked with the job's end, Ctrl-C, `cancel` without a launcher, `restart` on a new pool and a local one, `attach --force` past a stopped launcher that then wakes, and a local run that is killed and repeated.
Each time the lock was held while a rank had it, and no keeper was left. A job whose rank crashes without a launcher pauses, and so keeps its locks until `attach` or `cancel`.

**Since then,** what was open here has come under [one rule](../current-or-refused.md).
