# M12: children missed files, ran twice, or were cut off

All with exit code 0. The scripts are in `tests/bugs/process`.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| A child found a file short. | Writes were on their way. | Before a child starts, its rank waits for its own writes and their owners' (`Request::Settle`). | `child-misses-closed-file.py`, `child-misses-flushed-file.py` |
| `popen("cat >> f", "w")` appended twice. | A replay ran it again. | Its input is gathered in a file, and it runs at the launcher, like `system`, at `pclose` or exit. | `child-output-doubled.py` |
| `system("gzip f &")` was killed. | The job's end kills its commands. | As `mpiexec` does, the launcher waits while anything has a command's stdout or stderr open. | `background-command-cut-off.py` |

**Cost.** A round trip before a child that follows a write or a message. A filter starts only when its input is complete, needs room for that in the launcher's `/tmp`,
has the launcher's environment, and does not run if the job aborts first.

**Open.** Children of `fork`, `posix_spawn` and `popen(…, "r")` still run again on a replay (`read-child-runs-twice.py`). A command in the background with both
streams redirected, or one that a script starts, is still killed at the end.

**Rejected.** Running those children at the launcher: they ask about their own machine and parent, and may never end. Stopping a job that repeats one: most are
harmless, as those that Python's imports start. Waiting for a command's whole process group: a daemon would hold the job for ever.

**Attacked** by running a program that drives its filter step by step, which this fix breaks: [M24](m24-filters-run-late.md).
