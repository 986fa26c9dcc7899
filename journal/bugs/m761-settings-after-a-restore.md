# M761: a restore lost three settings of the process

**How it showed.** A program set all that it could about itself, and read it back after a restore. It was no longer a subreaper, had huge pages again after `PR_SET_THP_DISABLE`, and had lost its soft limit on locked memory.
Its `umask`, name, floating-point modes and flags, signal stack, mask and pending signals, interval timers and `sched_getaffinity` were as before.

**Fix.** The image keeps those three (`image/src/attributes.rs`).

**Test.** `signals_limits_folder_and_floating_point_modes_survive`, which failed without the fix.

**Cost.** Two system calls at a snapshot, and one more for the limit.

**Second fix.** The nice value, the scheduling policy and the hard limits were at first left to the machine, since an unprivileged process can never get back what its new machine has lowered.
Now the image has each thread's nice value and policy, and every limit but that on file locks, which [marks the rank's tree](../episodes.md). A restore sets them as far as the machine allows, and never a lower nice value than its agent gives ranks.
Where the kernel then has another value, libc's calls answer with the program's own, and allow what that would (`image/src/limits.rs`, `image/src/threads/scheduling.rs`). The limit on processes is only answered so, since it counts all of the user's.
Before a move the agent may lend a rank a lower nice value, just when the snapshot is taken, so it leaves the rank's own in shared memory.
The tests are `priority-lost-in-restore.py` and `settings-lost-in-move.py` in `tests/bugs/process`.

**Left to the machine.** The real binding to cores, and timer slack. `/proc`, children, and a thread that asks about another see what the kernel has granted.

**Attacked.** After two restores a subreaper collected its orphan, and used `popen` and `system`, as under stock MPICH, and its checkpoints went on. No other rank became one.
A rank that moved to a machine with a hard limit of 4 KiB on locked memory was restored.

**Open.** A replay from the start has no image, and these calls are not recorded. On a machine with a lower hard limit, a `setrlimit` that had succeeded fails, and the rank ends with 1 (`settings-lost-in-replay-from-start.sh`, expected to fail).
A program that goes on with other values meets the replay check, like any that is not deterministic.
