# A9: commands saw the undo log's hard links

- **Found by** independent testing of the operator's tools.
- **How it showed.** With `--archive`, `gzip` skipped a file for its other link.
- **Cause.** A file that lost one of two names was kept by a third.
- **Fix.** If the log finds another name, it records that and keeps a copy. A restart links the two names again, and uses the copy only if the other has gone.
  Without the copy, a user who deleted that name would void the archive.
- **Test.** `tests/bugs/operations/archive-breaks-gzip.py`.
- **Cost.** A copy of such a file, on the launcher's thread.
- **Left.** The other name is looked for among the last 64 that the job has made since the set, and in the same folder. Otherwise, and after a swap, commands still see the link.
