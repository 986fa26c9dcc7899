# M85: a busy daemon that a rank had left held the job for ever

**How it showed.** A rank left `while :; do :; done` running, with both streams redirected. The job never ended. Under MPICH it does.

**Cause.** Since a fix of [M12](m12-children.md), a rank's exit waited for as long as its group used a processor or a disk.

**Fix.** It waits for about 30 s at most. Then the group is killed, and stderr says so.

**Test.** `tests/bugs/process/busy-daemon-holds-job.py`.

**Cost.** Such a daemon delays the job's end by 30 s, and a redirected child with more work than that is cut off, which remains part of M12.
