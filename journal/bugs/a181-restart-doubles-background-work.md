# A181: `restart` doubled background work that had outlived its undo log

- **Found by** independent testing of the operator's tools.
- **How it showed.** A command's background work appended a line after set 2 had begun. A restart from set 1 gave the line twice, with code 0.
- **Cause.** A new log drops the commands that are not awaited, which is right only for a restart from its own set.
- **Fix.** Before such work next changes a file, the last log that followed it gets a record that it lacks changes. So a restart from that set or an earlier one needs `--force`, and one from a later set does not.
  The change is not undone: that would take records in the new log that count only for earlier sets. The folder's list of unseen commands would not do, since it goes by a command's text, which later commands may share.
- **Test.** `tests/bugs/operations/restart-doubles-background-work.py`.
- **Cost.** Two syncs, once for each such command.
