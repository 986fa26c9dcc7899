# R6: `attach` spliced two executions

**How it showed.** After a `rebuild` across a cut, or a rollback of every machine, `attach` skipped what had been published and printed the
rest from another execution, with code 0.

**Cause.** The diary had only a stamp for what the output relied on, and a stamp means nothing on another branch of the cluster log.

**Fix.** Whenever that stamp rises, the launcher notes the job's `Provenance` with it. A successor looks for that among the job's musters before it asks for
the job or takes a byte (`Launcher::forked_job`), and otherwise exits with 1 and leaves job and copies alone. If the log forked later than that muster, a
revival's void covers the stamp, which was checked before. Output that depends on no outcome has no provenance, and goes on in any history.

**Tests.** `tests/bugs/run.py R6`.

**Cost.** The diary's format changed. Such a job cannot go on: it must be cancelled, and restarted from an archive or run again.
No rollback of the output is possible, since stdout has been read.

**Tried.** Letting that history run on until the job had ended left its coordinators [unfenced](l114-old-side-not-fenced.md).
Once it has given way, or every disk has gone back, no `attach` can be right: a published line depends on a clock reading that the surviving history lacks, and whose place its ranks have filled with another.
So no execution in that history begins with the output so far. Only the other history's copies could go on, which is what is left of S5.

**Attacked** by reading, and with its scripts again, which hold. `operations/rebuild-strands-output.sh` shows that such a job does not finish.

**Since then.** A `rebuild` across a cut, and an old disk's vote, are closed by [one rule](../no-old-disk-votes.md), which also says what remains. The scripts now hold.
