# L730: a disk that has failed before a job begins stops that job

**How it shows.** A file system that answers `EIO` is mounted below `/tmp`. A job that never uses it ends with code 1 after its first command on a local pool, or at its end if a rank has [started a child](l820-childs-files-not-synced.md).
On a named pool its launcher leaves with 75, and no set is archived. The message names the mount.

**Cause.** Nobody knows which files a command has written, so [every writable file system is synced](l8-holes-in-syncing.md), and any error counts.

**Test.** `tests/bugs/power/dead-mount-ends-job.py`.

**Tried, and taken out.** As it started, a launcher synced the top folder of each disk below a writable folder, and passed over the later errors of one that refused.

**Attacked,** that did more harm than the bug. A disk that failed after a command had written to it was passed over by the launcher of `attach`, so the job ended with 0 and the file was empty.
And a disk that hung held up every launch without a word, even of a job without commands. By reading, a disk that was mounted again and then failed was passed over too.
`tests/bugs/power/failed-sync-loses-command.py` guards against the first, and found [L800](l800-failed-sync-loses-command.md).

**Not chosen.** Asking only at a job's first launch, which leaves the other two. A time limit, since a process cannot end while one of its threads waits for a disk.
Passing over every mount that the job is not known to have written, since a disk that fails while the job runs may have lost a command's writes.

**Later** the [seccomp filter](../seccomp-filter.md) came to report what was unseen here.

**After `attach` and `restart`** every mount still counted as used. A restart now begins with none, since its set is durable. A launcher keeps the used mounts among the job's records
(`files/src/service/used_mounts.rs`), and removes that file while any command has a process, which might go on unseen. Without the file, or in another boot, the next launcher takes all for used.
That costs an unsynced removal and a small write for each command. The test is `dead-mount-ends-attached-job.py`.
What is left on another computer shows in `dead-mount-ends-job-attached-elsewhere.py`, which is expected to fail.
