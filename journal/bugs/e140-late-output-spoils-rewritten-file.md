# E140: background output spoilt a file that had been written anew

- **Found by** independent testing of the fix of [E42](e42-background-output-misses-log.md), which had caused it.
- **How it showed.** A script turned its program's log into a table, which then gained a tool's line.
- **Cause.** The launcher checked only the inode.
- **Fix.** It appends only if the rank has left the file open, and its script has not written it since. It follows a renamed one.
- **Test.** `tests/bugs/process/late-output-spoils-rewritten-file.py`.
- **Cost.** One `fstat` for each open file as a script goes on.
