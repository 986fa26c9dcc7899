# Y2: one failed `fopen` voided every archived set

- **Found by** independent testing of the operator's tools.
- **How it showed.** A solver could not open its output, which was another user's unreadable file, and aborted. Holdfast said that it had changed a file in a way that cannot be undone, and deleted the undo folder. `restart` then suggested that the job had completed.
- **Cause.** The log could not copy the file, and was given up before the request was tried. At the job's end no set was in reach, which was taken as proof that there was none.
- **Fix.** For a request with a path the log is only suspended, by a durable rename, and gets its name back if the request is refused. A file that may not be truncated gets no record at all, since the rollback would otherwise take back the user's `chmod`, and the job would fail again. If the log lacks a descriptor, the request fails with that error. After a failure the undo folder stays unless it surely has no set.
- **Test.** `tests/bugs/operations/refused-open-voids-archive.py`.
- **Cost.** Two renames and two syncs for each such request, and a check of access before each truncation. A failed job's undo folder stays even if its sets are void.
- **Left.** A launcher that is lost amid that one request leaves the log given up. So does a write or a command that cannot be logged.
