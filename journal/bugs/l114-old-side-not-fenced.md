# L114: coordinators that a `rebuild` had replaced were not fenced while they had a job

**How it showed.** After a cut had healed, `cancel` on the rebuilt pool, from a computer without the job's records, returned 0. A minute later the job still printed on the old side.
The old coordinators also took and ran a new job, knowing that they were replaced. That breaks P44, and the lease that [L17](l17-nobody-fences.md) relies on.

**Cause.** An attempt at [S5](s5-copies-of-another-history.md) and R6 let a side put off giving way for as long as a job ran on there with its launcher.

**Fix.** That attempt is undone. Refusing new jobs there would not do, since no decree of the rebuilt pool reaches the old side.

**Test.** `tests/bugs/operations/rebuild-fences-the-running-side.py`.

**Cost.** Such a job is again stopped when the sides meet, as S5 and R6 say.
