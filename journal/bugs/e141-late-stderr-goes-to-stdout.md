# E141: background work's stderr came on stdout

- **Found by** independent testing of the fix of [E42](e42-background-output-misses-log.md), which had caused it.
- **How it showed.** After `dup2(2, 1)`, a tool's warning came amid the job's data.
- **Cause.** Joint streams were taken for stdout.
- **Fix.** The pipe of a rank's stderr has a mode of its own.
- **Test.** `tests/bugs/process/late-stderr-goes-to-stdout.py`.
- **Cost.** `fstat` shows mode 0601 for it.
