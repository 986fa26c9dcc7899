# I124: a program under `setsid -w` does not replay

- **Found by** a review of what [the journal](../joining.md) admits.
- **How it shows.** After a kill before the first checkpoint, the rank exits with code 1.
- **Cause.** That tool forks only if `getpgrp() == getpid()`. A replay has the first process's id, but got the kernel's group, so it did not fork, and `setsid` failed. The first guess, a failed wait, was wrong.
  For the same reason `kill(-getpid(), ...)` missed the rank's group after any restore.
- **Fix.** The group and session that a rank leads have its id, in `getpgrp`, `getpgid`, `getsid`, `setpgid`, `kill`, the waits and the priorities (`crates/intercept/src/identity.rs`).
- **Tests.** `setsid-fails-on-replay.py` and `group-differs-after-restore.py` in `tests/bugs/process`.
- **Cost.** As with `getpid`, that id may mean nothing to another process. The first of those calls waits for the launcher.
- **Mended since.** Only a `getpgid` that succeeded made the record, so a replay differed once the other process was gone. `polled-worker-stops-replay.py` showed that in 48 of 48 runs.
