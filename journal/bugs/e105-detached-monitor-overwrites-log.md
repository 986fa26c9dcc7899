# E105: a script's daemon overwrote the program's log

- **Found by** independent testing of the ranks' files, children and commands.
- **How it showed.** After `exec > log; setsid -f monitor`, each wrote over the other's lines. The code was 0.
- **Cause.** Only the script's process group and its descendants were searched for other writers.
- **Fix.** So are the sandboxed processes of other groups that have the script's name in their environment.
- **Test.** `tests/bugs/process/detached-monitor-overwrites-log.py`.
- **Cost.** A script that gives its program a log reads the status of each process outside the job once.
