# M41: rarer file calls differ from Linux's

**How it shows.** A file was made in the new folder `current`, and not in the renamed one that was open. A file had mode 0644 under `umask(077)`. What was written
after `freopen(NULL, "a", …)` was lost. `linkat` through `/proc/self/fd`, `sync_file_range` and `FIONREAD` failed. Each program ended with code 0, and another result
than under MPICH.

**Cause.** By reading: a folder's descriptor stands for the path that it was opened with, the launcher's own mask applies, and the other calls reach the placeholder.

**Open.** No fix has been tried. Each needs a request of its own, or a field in one.

**Test.** `tests/bugs/process/rare-file-calls-differ.py` is expected to fail.
