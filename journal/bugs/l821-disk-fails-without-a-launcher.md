# L821: a disk that fails and is mounted again while a job has no launcher loses a command's writes unnoticed

**How it shows.** A command writes a file and the launcher is killed. That disk fails and is mounted again, and the command ends. `attach` ends with 0, and the file is empty.

**Cause.** The command's record counts for the whole boot. [A failed sync voids it](l800-failed-sync-loses-command.md), but a new mount has no error to report.

**A sibling,** by reading and without a script: a failed sync for an archived set only makes a warning. The kernel reports such an error once, so the sync after a command may then miss it.

**Test.** `tests/bugs/power/disk-fails-without-a-launcher.py`, expected to fail.

**Open. No fix has been built.** Mounts' ids cannot go into the record, since they differ between mount namespaces, and any new mount would make `attach` refuse. What may work is for the command's waiter
to keep each writable file system open, and to sync them before it records the end. That would keep them from being unmounted meanwhile.

**Since then,** what was open here has come under [one rule](../current-or-refused.md).
