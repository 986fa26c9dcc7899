# M41: rarer file calls differ from Linux's

**How it shows.** A file was made in the new folder `current`, and not in the renamed one that was open. A file had mode 0644 under `umask(077)`. What was written
after `freopen(NULL, "a", …)` was lost. `linkat` through `/proc/self/fd`, `sync_file_range` and `FIONREAD` failed. Each program ended with code 0, and another result
than under MPICH.

**Cause.** By reading: a folder's descriptor stands for the path that it was opened with, the launcher's own mask applies, and the other calls reach the placeholder.

**Fix.** Before a folder's descriptor is used, the rank checks that its path still leads there, and otherwise asks for the new one (`intercept/src/files/renaming.rs`). The working directory follows
its own rank's renames. `/proc/self/fd/N` is opened afresh, and can be linked. Once the program sets a mask, that applies (`intercept/src/files/masks.rs`). The other calls are redirected.

**Cost.** A call relative to a folder's descriptor may wait once more for the launcher, and so does the first `umask`. Two new requests.

**Limits.** On a named pool, linking an `O_TMPFILE` fails with `EXDEV` if the job's directory is on another file system.

**Test.** `tests/bugs/process/rare-file-calls-differ.py`.

**Attacked** only by reading, which found nothing.
