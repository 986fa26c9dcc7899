# L730: a disk that had failed before a job began stopped that job

**How it showed.** A file system that answered `EIO` was mounted below `/tmp`. A job that never used it ended with code 1 after its first command on a local pool.
On a named pool its launcher left with 75, and no set was archived.

**Cause.** Nobody knows which files a command has written, so [every writable file system is synced](l8-holes-in-syncing.md), and any error counted.

**Fix.** As it starts, a launcher syncs the top folder of each disk that is mounted below a writable folder. One that refuses can take no write of the job's, so its later errors do not count.
The errors of the disks that have the job's directory or a granted folder always do.

**Test.** `tests/bugs/power/dead-mount-ends-job.py`.

**Cost.** One `fsync` for each such mount, of which there usually is none.

**Not chosen.** Passing over every mount that the job is not known to have written. A disk that fails while the job runs may have lost a command's writes, so that
is still [a failed sync](l4-launcher-error-ends-job.md), which names the mount. File servers are not asked at the start, since one that is away would hold up every job.
