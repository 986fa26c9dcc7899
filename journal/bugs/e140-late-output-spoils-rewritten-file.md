# E140: background output spoilt a file that had been written anew

- **Found by** independent testing of the fix of [E42](e42-background-output-misses-log.md), which had caused it.
- **How it showed.** A script turned its program's log into a table, which then gained a tool's line.
- **Cause.** The launcher checked only the inode.
- **Fix.** The launcher no longer appends anything. The work has [the real descriptor](../real-descriptors.md), and writes at its position, as under MPICH: amid the table, if the script has written that to the same file.
- **Test.** `tests/bugs/process/late-output-spoils-rewritten-file.py` compares the two.
