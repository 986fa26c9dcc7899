# A4: `restart` skipped a folder's rename

- **Found by** independent testing of the operator's tools.
- **How it showed:** one stray plot cost 12 of 14 results.
- **Cause:** the rollback left a folder that was not empty and skipped the rename, while the dry run took the folder to be gone.
- **Fix:** the dry run notes such folders, and refuses, naming the file, if a rename needs their name.
- **Test:** `tests/bugs/operations/restart-skips-rename-of-folder.py`, which fails without the fix.
- **Cost and limits:** the user must move that file before the restart.
