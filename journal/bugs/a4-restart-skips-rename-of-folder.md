# A4: `restart` skipped a folder's rename

- **Found by** independent testing of the operator's tools.
- **How it showed.** One stray plot cost 12 of 14 results.
- **Cause.** The rollback left a folder that was not empty and skipped the rename, while the dry run took the folder to be gone. Each had its own logic.
- **Fix.** The dry run plans every step, and the rollback only takes them (`files/src/service/undo/dry_run`, `rollback.rs`). A step that cannot be taken is an error, and no rename replaces anything.
  What has a name that is needed moves to the folder of copies, and is named. Inode numbers tell whether a rename has happened. To refuse instead was tried first, and left the job waiting for a person because of a plot.
- **Test.** `tests/bugs/operations/restart-skips-rename-of-folder.py`. `tests/bugs/power/rescues.py` tries the whole kind.
- **Cost.** The user must take the stray file back from there.
- **Left.** Where the job has taken away its own permission to look, the plan ends. The rest is planned once the mode is back, so an error there comes after some changes.
