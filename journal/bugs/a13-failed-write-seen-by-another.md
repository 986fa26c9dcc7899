# A13: a command's failed write could pass as synced

- **Found by** a review of the design.
- **How it showed.** On a thin disk that had run full, the job ended with 0 without the command's bytes.
- **Cause.** Each `syncfs` had a new descriptor, which hears of no error that anybody has been told of.
- **Fix.** The launcher opens the file systems in use before a command or child starts, and any other before a command first changes it. It syncs through those descriptors.
- **Tests.** In `tests/bugs/power`: `failed-write-seen-by-another.py`, `failed-write-on-a-new-mount.py` and `failed-write-of-a-child.py`.
- **Cost.** Those file systems are busy while a command runs, and from the first child to the job's end.
- **Tried in vain.** Opening a mount on the thread that hears of the change. That has a table of descriptors of its own, so the launcher later closed another file.

## Children's own mounts

- **How it showed.** A child's write on a mount that only children used was synced by name, after another program's `fsync` had had the error. The code was 0.
- **Fix.** The rank's supervisor opens such a file system before a child first changes it, and syncs through that when the children have ended (`files/src/service/rank_supervisor/mounts.rs`). It does so for any but the local disks of the writable folders, which the launcher covers. So a network file system is asked on the child's own computer; that has not been tested.
- **Test.** `failed-write-of-a-child-on-a-new-mount.py`.
- **Cost.** If the job can outlive a power cut, a `syncfs` at the end of each episode that has changed such a file system. Another program's failed write there meanwhile also stops the job.
- **Unknown changes.** Those of a 32-bit child, or of one whose memory the agent may not read, have no path. So the supervisor opens every such file system that the job can write before the first (`failed-write-of-an-unseen-child.py`).
