# L15: a job of one rank was never archived

**How it showed.** Every set failed with "the ranks' checkpoints are from different times".

**Cause.** A set wanted each checkpoint's round to be below the commit's `settled`. That watermark stands still while a job records no determinants, to spare
the holders their writes. So no job was archived that recorded none between its snapshots and their commit, whatever its size.

**Fix.** `Commit` also names the last round that was over. A checkpoint from before that round is older than the launcher's, and has all of its determinants below `settled`.

**Test.** `tests/bugs/power/lone-rank-never-archived.py`. **Cost.** One more number in that decree and in the launcher's checkpoint.

**Attacked** only by reading the change, which showed no fault.
