# L4: one I/O error, or a full disk, at the launcher lost the job

**How it showed.** An `EIO` or `EFBIG` ended the job and deleted its checkpoints. On a full disk a new launcher deleted the only diary.

**Cause.** Every error but a full disk proposed the job's end, and a diary that could not be written was removed.

**Fix.** After any failed write or sync the launcher commits nothing more, tells no rank anything, and leaves with code 75. The ranks still have all that is
not on record, so the next launcher writes it again. That also covers a failed `fsync`, after which the kernel has dropped the pages and a second would
succeed without them. For the same reason a program's own `fsync` is left to the commit, and errors of storage that may come back (`EIO`, `ESTALE`) are
not passed to the program. An entry of the diary that finds no room waits in memory while the job is paused, and nothing is served, printed or acknowledged
meanwhile (`launcher/src/session/serving.rs`). Rewriting the diary only shortens it, so it is skipped if it does not fit.

A job on a local pool, or under `--protect none`, has no next launcher. There an error that may pass (`may_pass`) is treated as a full disk is: the job pauses and says why, and the request or the line
of stdout is tried again. An append is repeated only if the file has its old size. A request that works after an `EIO` is followed by a sync, since the error may have been that of earlier writes.

**Tests.** `tests/bugs/power/io-error-ends-job.py`, `full-disk-deletes-diary.py`, `failed-sync-ends-job.py`, `operations/launcher-write-error-ends-job.py`, `process/local-write-error-ends-job.py` and `local-outage-ends-job.py`.

**Cost.** A job whose error is for good stays until it is cancelled. On a local pool that includes a descriptor which has gone stale. Each append costs one more `fstat`.

**Still open.** Without a next launcher, a failed sync ends the job with that error. Such a launcher acknowledges writes unsynced, so the ranks have forgotten what the kernel has dropped, and trying again would
hide the loss. A fix needs the diary and its syncs on local pools too. `process/local-failed-sync-ends-job.sh` is expected to fail.

**Tried, and taken out:** a sync after each write at an offset, so that its failure is that request's. The job then paused, wrote its file again and resumed, but the script still failed, at the sync of the redirected stdout.
Nor can the writes of commands be repeated so. And 50,000 flushed lines took 2.1 s for 0.5, on a disk whose syncs are fast.

**Attacked** with an `EIO` for good, of a job's file and of stdout, on a local pool. The pause is told even under `--quiet`, and Ctrl-C or SIGTERM ends the job at once.
By reading, a `stat` of a dead mount now pauses such a job too, where the program used to get the error, and `check` and `chaos` wait in that pause as `run` does.
