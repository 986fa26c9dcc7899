# L5: an open `tmpfile()` made `attach` impossible

**How it showed.** `attach` said "cannot open /tmp/#9980108 (deleted)", which nobody could put right.

**Cause.** An open file without a name was kept by a link among the launcher's records. The kernel allows none for `O_TMPFILE | O_EXCL`, nor across file systems.

**Fix.** Such a file is copied there instead, and the ranks use the copy (`files/src/service/nameless.rs`). So is one that a command has removed, or that a restart has brought back.

**Tests.** `tests/bugs/power/tmpfile-blocks-attach.py`, and `scratch_files_without_a_name_outlive_the_computer_on_whose_disk_they_were_made`.

**Cost.** On a named pool such scratch files take their space in the job's directory, and not in `TMPDIR`.

**Attacked** with `RENAME_EXCHANGE` ([L70](l70-exchanged-file.md)), and by opening such a file again through `/proc/self/fd` ([M70](m70-file-by-its-descriptor.md)).
By reading, these hold: the reuse of an inode's number after the copy, a second name on another file system, a removal that fails, and a command that moves or replaces the file.
