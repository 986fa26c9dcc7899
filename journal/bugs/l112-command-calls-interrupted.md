# L112: with an archive, a command's file calls failed with `EINTR`

**How it showed.** Four Python processes with a 20 ms timer made 240 folders, and 39 calls raised `InterruptedError`. A local disk never gives that.

**Cause.** A signal interrupts a call until [the supervisor](l40-restart-repeats-commands.md) has taken it, and that took none while the launcher logged another.

**Fix.** It takes up to 256 calls as they come. Then 2 of those 240 failed, on a busy host.

**Still open.** The moment until the supervisor runs, and all of the wait before Linux 5.19. Seccomp has no way to close that. It takes a handler without `SA_RESTART`, and a call that is not retried.
Without the supervisor `restart` would give wrong files with code 0, which is worse than an error.

**Tests.** In `tests/bugs/process`: `command-calls-interrupted.py`, and `command-calls-amid-signals.sh` for a command without its environment ([E10](e10-full-disk-loses-commands-writes.md)).

**Second fix.** Once [every command had a supervisor](../declared.md), this met jobs without an archive, and System V calls of ranks too. Under a timer of 200 µs a script, a rank, a child and a command each failed within 30 rounds.
Supervised commands now get a small library in `LD_PRELOAD` that retries (`crates/retry`). The MPI library does so for the other three, now also for `ftruncate` in scripts and for System V's `get`, `ctl` and `shmat`.
It was not preloaded into commands, since it would replace any other MPI that they use. The test is `supervised-calls-interrupted.py`; the first one above does without the library.

**Left.** Static programs; and in commands, opens within libc other than those of `fopen`, `freopen` and the makers of temporary files, such as `shm_open`'s. `semop`, `msgsnd` and `msgrcv` may rightly be interrupted, so nothing retries them.
A 32-bit command, or one that takes its environment into a container, prints the loader's warning about the library.

## Children without their environment

**How it showed.** Once the filter [picked children's reads](r12-replay-unchecked-on-disk.md#every-look-counts), `env -i sh` took a file for missing in about 70 of 3,000 tests amid background jobs, with no fault (`child-without-environment.py`).

**Rule.** An `execve` that would lose the MPI library gets one more `LD_PRELOAD` at the end of its environment, with the small library (`image-format/src/retrying.rs`).
That removes the variable before the program starts, redirects libc's wrappers, and does the same at its own `execve`. Static and 32-bit programs get nothing.

**Rejected.** Keeping the MPI library, which a user may have dropped to run another MPI. Leaving such children's reads unpicked, which would hide their installed files.

**Left.** A static child, such as BusyBox's shell, can still take an interrupted `stat` for a missing file. `/proc/self/environ` shows the added variable.

**Static children.** Once the filter picked reads in every process, BusyBox's shell took a file for missing in 130 of 6,000 tests amid background jobs, with no fault. Reads from the lowest 4 GiB, where such programs lie, are now picked only after a restore,
so what they read before one is not compared between machines. Their handler of `SIGCHLD` gets `SA_RESTART` (`static-child-amid-its-children.py`).
