# M11: file locks succeeded and excluded nobody

**How it showed.** Two ranks that counted under `flock` came to 100 for 200, with a notice and code 0.

**Cause.** A lock was a one-way request, which the launcher only used for that notice.

**Fix.** The launcher keeps each file's locks by Linux's rules (`files/src/service/locks.rs`): `flock`, record locks, and those of open file descriptions.
They are part of its records. A refused rank asks again, and leaves the files to its other threads meanwhile; the replies replay, and so does the wait.
Locking, unlocking, and a close or exit that may release a lock all wait for the launcher, so no message overtakes them and the next holder sees all writes.

**Tests.** `flock-loses-updates.py`, and `locks-follow-linux.py`, which is compared with MPICH and kills the holder.

**Cost.** A round trip for each such call, and for closing a file that the rank has locked. New requests and records.

**Open.** Commands, children and programs outside the job do not see these locks (`lock-unseen-by-command.py`). Taking the kernel's lock at the launcher
would not outlast a change of launcher. No signal ends a wait, and `EDEADLK` is never given.

**Attacked** by running two ranks that insert into one SQLite database, and that take turns on one HDF5 file. Both were right.
