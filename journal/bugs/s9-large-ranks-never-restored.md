# S9: large ranks ran and were saved, and could never be restored

**How it showed.** With ranks of 40% of a machine, the first loss paused the job with "no machine has the memory", beside empty machines of the same size.

**Cause.** Placement allows ranks 3/8 of a machine, each reckoned at the largest image. That did not bind at the launch, when no image was known.

**Fix.** Each commit notes how full the fullest machine is, by the same reckoning, other jobs' ranks included (`Job::fullest`). Any machine may be
filled as far as that, and a sixteenth more, since like machines report slightly different sizes.

**Test.** `operations/large-rank-never-restored.py`, also with `uneven`.

**Cost.** One more field of a job. Ranks still have no sizes of their own in the fold, so several large ones may meet on one machine. If they are then
killed, [that machine is passed over](s1-kills-end-a-job.md).

**Attacked** by reading only, which found nothing.
