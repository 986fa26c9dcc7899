# M85: a busy daemon that a rank had left held the job for ever

**How it showed.** A rank left `while :; do :; done` running, with both streams redirected. The job never ended. Under MPICH it does.

**Cause.** Since a fix of [M12](m12-children.md), a rank's exit waited for as long as its group used a processor or a disk.

**Fix.** The rank ends after 2 s, and the daemon outlives it. A first fix killed it after 30 s, which also cut off children that had work left.

**Test.** `tests/bugs/process/busy-daemon-holds-job.py`.

**Cost.** The daemon stays on its machine. See also [M52](m52-child-awaits-its-rank.md).
