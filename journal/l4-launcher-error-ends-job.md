# L4: one I/O error, or a full disk, at the launcher lost the job

**How it showed.** An `EIO` or `EFBIG` ended the job and deleted its checkpoints. On a full disk a new launcher deleted the only diary.

**Cause.** Every error but a full disk proposed the job's end, and a diary that could not be written was removed.

**Fix.** After any failed write or sync the launcher commits nothing more, tells no rank anything, and leaves with code 75. The ranks still have all that is
not on record, so the next launcher writes it again. That also covers a failed `fsync`, after which the kernel has dropped the pages and a second would
succeed without them. For the same reason a program's own `fsync` is left to the commit, and errors of storage that may come back (`EIO`, `ESTALE`) are
not passed to the program. An entry of the diary that finds no room waits in memory while the job is paused, and nothing is served, printed or acknowledged
meanwhile (`launcher/src/session/serving.rs`). Rewriting the diary only shortens it, so it is skipped if it does not fit.

**Tests.** `tests/bugs/power/io-error-ends-job.py`, `full-disk-deletes-diary.py`, `failed-sync-ends-job.py`, and `operations/launcher-write-error-ends-job.py`.

**Cost.** A job whose error is for good stays in the pool until it is cancelled. One on a local pool, or under `--protect none`, has no next launcher, and still ends with the error.
`tests/bugs/process/local-write-error-ends-job.py` shows that for a local pool, and is expected to fail.

**Attacked** only by reading the change, which showed no fault.
