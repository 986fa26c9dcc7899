# X13: a job reached or killed unrelated processes of its user

**How it showed.** A rank's child connected to an abstract socket, and killed an agent with `prlimit --cpu=0`. At its end a
launcher killed a process that had been given the id of an old command.

**Cause.** Only commands had a scope of sockets. Landlock does not count a limit as a signal. Process groups were remembered
by number.

**Fix.** Ranks have that scope too, and sockets in `$TMPDIR` are refused like those in `/tmp`. A seccomp filter refuses
`prlimit` that would change another process (`sandbox/src/filter.rs`). A group is signalled through its leader's pidfd.
Before Linux 6.9 it is spared if any process has its id, which misses only a stranger's group whose own leader has ended too.

**Tests.** `tests/bugs/security/rank-reaches-neighbours.py` and `tests/bugs/process/launcher-kills-strangers.py`.

**Cost.** Every system call of a job passes a filter of 16 steps, which the kernel caches for all but `prlimit`. A job cannot
set its own children's limits from outside either.

**Attacked** with a unit test of the way without a pidfd, which had none. It holds.
