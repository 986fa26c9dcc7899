# A20: `restart` stopped halfway in a read-only folder

- **Found by** independent testing of the operator's tools.
- **How it showed.** It removed results and then failed.
- **Cause.** Only a folder's first change of mode was logged, and the dry run did not look at permissions.
- **Fix.** Each change of a folder's mode is logged. The dry run checks that it may write in every other folder in which a name is to change.
- **Test.** `tests/bugs/operations/restart-stops-halfway-in-read-only-folder.py`.
- **Cost.** A record for each `chmod` of a folder.
