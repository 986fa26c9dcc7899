# L690: a launcher with a slow disk archived nothing

**How it showed.** `restart-beside-old-command.py` and `restart-doubles-appends-unnoticed.py` each timed out once on an overloaded host. 359 runs on overloaded cores did not repeat that.
But with syncs of 150 ms at the launcher, the second waited in vain for its set: each failed with "the ranks' checkpoints are from different times". Whether that was the first timeouts' cause is not known.

**Cause.** The replicas were asked to pin the ranks' checkpoints only after the launcher had synced the job's files and begun an undo log. If that outlasted `--checkpoint-every`, they had later ones.

**Fix.** They are asked while those syncs go on (`launcher/src/publisher.rs`). They upload nothing until the set's number is taken.

**Test.** `tests/bugs/process/slow-disk-bars-archive.py`.

**Cost.** A few more requests, if the syncs take over 50 ms.

**Limit.** A set still fails, with that warning, if the launcher hears of a generation only as the next is committed. A later one is tried.

**Attacked** with 25 power cuts and restarts, at or soon after `archived`, while the launcher's syncs took up to 200 ms, or failed after the pinning. Sets kept coming, and each job ended with the right files.
