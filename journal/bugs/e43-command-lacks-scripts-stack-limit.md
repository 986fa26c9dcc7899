# E43: a script's stack limit did not reach commands

- **Found by** independent testing of the ranks' files, children and commands.
- **How it showed.** After `ulimit -s 65536` a tool with a large array crashed under `system()`, and its result was empty.
- **Cause.** Commands got the launcher's limits.
- **Fix.** The request for a command has every limit that the script has changed or the program has set. The launcher sets those, up to its own hard limits. The program's are recorded, since they may be its machine's highest.
- **Tests.** `tests/bugs/process/command-lacks-scripts-stack-limit.py` and `command-lacks-ranks-limits.py`.
- **Cost.** One record for each command of a program that has set a limit.
- **Rejected.** Sending all of the rank's limits: its machine may cap those. Giving the program its script's other limits: the library's own memory and descriptors would count against them.
