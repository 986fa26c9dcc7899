# E144: commands lacked a limit that was set before an `exec`

- **Found by** independent testing of the fix of [E43](e43-command-lacks-scripts-stack-limit.md).
- **How it showed.** A program raised its stack limit and executed itself again. Its commands had the launcher's.
- **Cause.** The new process did not know which limits had been set.
- **Fix.** The exec state has that.
- **Test.** `tests/bugs/process/exec-forgets-commands-limits.py`.
- **Cost.** None.
