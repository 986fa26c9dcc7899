# E179: after `attach`, commands got the new shell's limits

- **Found by** independent testing of the operator's tools.
- **How it showed.** A tool that needed the launch's `ulimit -s` crashed, and the job's code was 0.
- **Cause.** A command inherited the limits of whichever launcher ran it.
- **Fix.** All sixteen limits are in the job's description, and commands and scripts get them from there. They are a variable of its environment, since a new field would change what the cluster log and archives store.
- **Tests.** `tests/bugs/operations/attach-changes-commands-limits.py` and `tests/bugs/process/attach-changes-commands-file-limit.py`.
- **A stop.** Only a process with `CAP_SYS_RESOURCE` can raise a hard limit. A launcher that cannot give a command the soft limits that the first would have given it leaves before it starts that, and names the limit.
  Some defaults follow from a computer's memory, so 65,536 files, 1,024 processes or pending signals, 64 KiB of locked memory and 800 KiB of message queues count as enough.
  Beyond those, and for core files and priorities, a command gets the launcher's hard limit. A command that raises its own limit above that gets `EPERM`.
