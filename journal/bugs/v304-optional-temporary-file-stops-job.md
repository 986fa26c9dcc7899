# V304: a temporary file that a job can do without stops it

- **Found by** independent testing of the second fix of [Z2](z2-child-has-other-temporary-folders.md), on machines with their own `/var/tmp`.
- **How it shows.** Four jobs that were right now stop with code 1. A rank opens its child's scratch file only to delete it, as Fortran's `status='old'` does. A rank looks for a cache that its child has left. A child's optional log lies in its rank's folder. A child opens a name for update that both sides have used as scratch.
- **Cause.** The launcher cannot tell whether the opener needs the contents.
- **Test.** `tests/bugs/process/optional-temporary-file-stops-job.py`.
- **Open.** The stops stay, since the same opens otherwise give wrong results with code 0. `TMPDIR` on a shared file system avoids them.
