# L71: `sync` and `syncfs` left out what the ranks had not written themselves

**How it showed.** A real cut emptied a file that had been written before the program's `syncfs` returned.

**Cause.** [L7](l7-o-sync-ignored.md)'s fix synced only what had passed through the launcher, and so nothing of a child's or of an earlier program's.

**Fix.** They sync every file system that the job may write to, as is done after a command.

**Test.** `tests/bugs/power/syncfs-misses-other-files.py`.

**Cost.** They wait for everybody's writes, as on Linux, and so do the job's other file calls meanwhile.

**Attacked** by reading only. Nothing was found.
