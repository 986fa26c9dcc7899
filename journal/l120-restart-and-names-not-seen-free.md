# L120: `restart` can still remove a file that others have made under a name which the job has used

**How it shows.** As [L111](l111-restart-removes-later-file.md) and [L110](l110-restart-undoes-users-edits.md), if the command was still running when the job stopped.
Found by reading: also if the job freed the name by renaming a folder, a link, an old file or one that a command had made by appending, or only after a later set than the one restarted from.

**Cause.** A command's calls are known to be over only at its end, since its processes run at once. The record of such a rename needs the first name on the way back. A note cancels only records of its own log.

**Narrowed.** `restart` now keeps a copy of such a file, and says so ([L130](l130-restart-keeps-no-copy.md)).

**Open.** There is no copy of a link or an empty folder, of a file made within a second of the last record, in a copied directory, or where the file system has no birth times. Nor is there one of an edit:
a command's writes are not seen, so its time does not tell whose it is.

**Test.** `tests/bugs/process/restart-removes-file-amid-command.sh` is expected to fail.
