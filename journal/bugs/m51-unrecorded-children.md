# M51: children that no transcript covers stopped or hung their job

All but the last came with the fix of [M12](m12-children.md).

| How it showed | Cause | Fix |
| --- | --- | --- |
| A replay stopped the job once workers of a `multiprocessing.Pool` had written files, or any child of a rank with a socket. | The guard could only allow a write, or stop. | When a rank has no child left, and nothing else lives in its group, it records that. The files then have all changes of those children, so a repeated one that opens a changed file only to write it gets a file in memory instead. |
| So did the loss of a rank whose workers were writing files anew. | The start of each worker counted as the rank's use of files after the one before. | Not while a child lives. |
| A rank that read its child through `epoll` was "not deterministic". | The reads were replayed, and the waits were not. | `epoll`, `ppoll`, `pselect`, `FIONREAD` and a pseudo-terminal give the transcript up. |
| A replay waited for ever for its forked child's `SIGUSR1`. | The child was skipped. | So does a fork while that signal or `SIGUSR2` is handled or blocked; and any child of a rank that blocks one of them, or expects a real-time signal (`replay-misses-childs-signal.py`). |
| A replay went on without a signal that another program had sent its rank. | Likewise. | So does a child's `kill` or `sigqueue` of its rank or their group: the library in the child marks the rank's ticket first (`children/signals.rs`, `replay-misses-handled-signal.py`). |
| Under `ulimit -n 1024` no child could start while 15 files were open. | Its pipes were numbered from 1010. | From 500, if there is no room. |
| With a handler for `SIGCHLD`, `subprocess.run(…, stdout=file)` left the file empty until the exit, with code 0. | Any wait might have come from the handler. | Only one while that signal is blocked, or under `SA_NODEFER`, is taken to. |

**Test.** `tests/bugs/process/unrecorded-children-end-job.py`.

**Cost.** One more record, and a look at every process of the machine, when children without a transcript have ended. Discarded writes take memory until their file is closed.

**Limits.** The job still stops if such a child reads its file back, renames or removes one, or writes one that is gone: another child might look for that, and finding none is no call that the guard can judge.
A discarded append starts at position 0, and `stat` shows the file as it is now. A child without the library that signals its rank in another way is still skipped on a replay, which then goes on without the signal (`replay-misses-bare-childs-signal.py`, expected to fail).
The kernel keeps no count of the signals that a process has handled.
Giving up the transcript for every signal that is handled or blocked would do so for all Python and Fortran programs, whose children would then stop the job on a replay.

**Attacked** with two ranks that block `SIGUSR1` and each start 50 children that print to their logs. After four kills the logs were those of MPICH. Such a rank's children now run again even if they send no signal, so one that renames a file stops a replay.
After a kill, children that had used `timeout` or `kill -0`, or had signalled their own shell or session, were still skipped, also under a wrapper that sends signals.
One whose own child still has its stdout as it is collected, as may be just after a `timeout`, runs again ([M12](m12-children.md)).

**Later** the [seccomp filter](../seccomp-filter.md) came to report what was unseen here.
