# E43: a script's stack limit did not reach commands

- **Found by** independent testing of the ranks' files, children and commands.
- **How it showed.** After `ulimit -s 65536` a tool with a large array crashed under `system()`, and its result was empty.
- **Cause.** Commands got the launcher's limits.
- **Fix.** If the script has changed the limit, the rank puts a `ulimit` before each command, as it does a `umask`.
- **Test.** `tests/bugs/process/command-lacks-scripts-stack-limit.py`.
- **Rejected.** Sending the rank's own limit: its machine may cap that, and the request must replay elsewhere.
- **Still open.** Other limits, and one that the program sets itself.
