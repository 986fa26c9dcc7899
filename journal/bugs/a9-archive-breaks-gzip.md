# A9: commands saw the undo log's hard links

- **Found by** independent testing of the operator's tools.
- **How it showed.** With `--archive`, `gzip` skipped a file for its other link.
- **Cause.** A file that lost one of two names was kept by a third.
- **Fix.** If the log finds another name, it records that and keeps a copy. A restart links the two names again, and uses the copy only if the other has gone.
  Without the copy, a user who deleted that name would void the archive.
- **Test.** `tests/bugs/operations/archive-breaks-gzip.py`.
- **Cost.** A copy of such a file, on the launcher's thread.
- **Left.** The other name is looked for among the last 64 that the job has made since the set, in the same folder, and among 65,536 in the job's directory (`archive-breaks-gzip-in-another-folder.sh`).
  Otherwise, after a swap, and in the case below, commands still see the link.

**A regression, found by the random test of undo logs** in about one case of 900. A name was kept as a copy, and the file's last name later went while it was open, so that was copied too.
A second rollback then found no file with the old inode number, and undid the changes under one name only. Now a file that is open or has changed under this log is kept by a link unless the job has just made its other name, as is one that a rollback may have to link again
(`names_are_linked_again_by_rollbacks_that_take_one_log_each`). Commands see that link.
