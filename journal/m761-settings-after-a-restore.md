# M761: a restore lost three settings of the process

**How it showed.** A program set all that it could about itself, and read it back after a restore. It was no longer a subreaper, had huge pages again after `PR_SET_THP_DISABLE`, and had lost its soft limit on locked memory.
Its `umask`, name, floating-point modes and flags, signal stack, mask and pending signals, interval timers and `sched_getaffinity` were as before.

**Fix.** The image keeps those three (`image/src/attributes.rs`).

**Test.** `signals_limits_folder_and_floating_point_modes_survive`, which failed without the fix.

**Cost.** Two system calls at a snapshot, and one more for the limit.

**Left to the machine.** Priority, scheduling policy, the real binding to cores, timer slack, hard limits, and limits on time, processes and queues. The agent changes a rank's priority itself,
and a saved priority or hard limit that is below the new machine's could never be raised again.
So that part is open, and `tests/bugs/process/priority-lost-in-restore.py` is expected to fail.

**Attacked.** After two restores a subreaper collected its orphan, and used `popen` and `system`, as under stock MPICH, and its checkpoints went on. No other rank became one.
A rank that moved to a machine with a hard limit of 4 KiB on locked memory was restored, and got that limit.
