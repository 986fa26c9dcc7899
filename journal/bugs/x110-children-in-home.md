# X110: a rank's child could make no file at the top of the home folder

**How it showed.** In a job that was launched in the home folder itself, `subprocess.run(["mkdir", "out"])` failed with "Permission denied". So did any new name of a rank's
child there, and of a rank that had yet to join.

**Cause.** The fix of [X40](x40-login-file-in-home.md). Landlock withholds the right to make names there, and only scripts and commands had a supervisor that makes them instead.

**Fix.** The agent starts each rank of such a job under a seccomp filter, and a thread of its own makes the names with the launcher's code and the rank's policy
(`files/src/service/rank_supervisor.rs`). All else is left to the kernel, so the sandbox is as closed as before.

A process can have only one listener, and a child that [runs again](m12-children.md) needs one for its guard. So such a child asks the agent for a socket instead, on which
its calls are passed to the guard first. Its descendants are told by their `RLIMIT_LOCKS`, which they inherit and the kernel ignores.

**Tests.** `tests/bugs/security/home-job-child-makes-nothing.py` and `tests/bugs/process/home-job-child-runs-again.py`. The 24 scripts about children and early files were also run
once with the job's directory for a home folder. 22 held; the others need a socket, or a name after the launcher's end, which X40 refuses.

**Cost,** only for a job that may write in a home folder itself. A thread for each rank. A call that makes a name on the rank's machine waits for it, and once the rank has been
restored so does each `open` there. A signal can interrupt such a call of a child or of the loader, as in [L112](l112-command-calls-interrupted.md).

**Rejected.** A filter that each child installs would miss all that happens before the rank joins.

**Attacked** as root and without privileges: links, renames and exchanges of hidden files, paths through `/proc`, devices, and races on the caller's memory, folders and descriptors.
None got through, and modes and owners were right. Ordinary jobs met [X310](x310-child-outlives-agent.md) and [X311](x311-open-interrupted-in-home.md).
