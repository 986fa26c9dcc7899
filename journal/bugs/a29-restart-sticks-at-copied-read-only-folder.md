# A29: `restart` stopped at a read-only folder that a command had copied

- **Found by** independent testing of the operator's tools.
- **How it showed.** It removed results and then failed.
- **Cause.** `tar` and `cp` set a folder's mode by calls that the supervisor does not see.
- **Fix.** A read-only folder that the job has made under the same log is made writable first.
- **Test.** `tests/bugs/operations/restart-sticks-at-copied-read-only-folder.py`.
- **Cost.** None.
- **Left.** For an older folder the restart refuses, and changes nothing.
