# L1: a power cut at the launcher ended the job, or gave wrong files with code 0

**How it showed.** With default options on a local disk, `attach` after a real cut asked for `--force` and then failed the job, whose
checkpoints were deleted. If the kernel had written the records back and not the files, a plain `attach` ended with 0 and wrong bytes.

**Cause.** Nothing was synced, yet ranks were told that their output was published, and trimmed it.

**Fix.** Syncing is the default on every file system. Before each commit the launcher syncs each file and folder that the job has changed
(`files/src/service/unsynced.rs`), then the stored replies, and then writes the diary's entry with `O_DSYNC`. Only then does a reply or an
acknowledgement leave. After a command or script, which may have changed anything, it syncs every file system that the job may write to.
The diary and the spool are frames with checksums (`launcher/src/frames.rs`), since a cut can keep a file's size and leave zeros in its tail.
Under `--sync-files never`, a launcher says that it has left in good order only once its files and records are synced.
A launcher whose records are behind what the ranks have been told leaves with code 75, and no longer ends the job.

**Tests.** `tests/bugs/power/launcher-power-cut-ends-job.py`, `launcher-power-cut-wrong-files.py`, `old-records-end-job.py`, and `random-cuts.py`.
With `CUTS` set, the last made 214 cuts in 36 jobs (a third to the launcher alone, and a sixth each to two holders, a copyset and the pool, which had the same three machines, and to everything). All ended with the right bytes.
With the lease and the undo log's checksums it made 200 more in 36 jobs, four at a time on four cores, and 75 in 15 jobs on a slightly earlier build. All of those had the right bytes too.

**Cost.** On a named pool, each file call that waits for the launcher now waits for its disk too: one sync for a `stat` or a read, about three for an
`open` that creates, and five for a rename. Writes and stdout still make nobody wait, but go no faster than the disk. Direct writes are synchronous, so
those under 64 KiB go through the launcher. Output to a pipe or terminal takes a sync for each 4 KiB, but see [L18](l18-pipe-at-the-speed-of-syncs.md).
The formats of the diary and the spool changed, and streams have one more frame.

**Not taken.** Syncing every few seconds while replies leave at once. A reply that a cut has lost cannot be made again, because the files have moved on.

**Attacked** by reading the order of syncs, commits and replies, which showed no fault, and with real cuts under a flood of output to a pipe.
