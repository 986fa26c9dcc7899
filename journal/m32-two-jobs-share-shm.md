# M32: two jobs share scratch files in /dev/shm

**How it showed.** M14's two scripts ran side by side, and one job printed 1636 for 10100 with code 0. Both use `/dev/shm/integrals.0`.

**Cause.** The fix of [M14](m14-lost-in-a-restore.md) keeps those files at the launcher, as those in `/tmp` always were. So jobs of one launcher's computer share
them, although they run on machines of their own. The fix stays: without it a single job had a wrong answer after any move.

**Open.** Nothing has been tried yet. A folder for each job at the launcher would do, if its commands saw that as `/dev/shm` too.

**Test.** `tests/bugs/process/two-jobs-share-shm.py` is expected to fail. M14's scripts now each have a `/dev/shm` of their own.
