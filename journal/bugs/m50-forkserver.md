# M50: a rank that has used Python's forkserver does not replay

**How it showed.** After `multiprocessing.get_context("forkserver").Pool`, a replay of the rank was found "not deterministic", or crashed each time, and the job ended. The methods `fork` and `spawn` replay.

**Cause.** The server's socket has a path on the machine, where the first run had left it. So the replay's `bind` failed.

**Fix.** Whether a `bind` to a path succeeded is recorded. A replay that finds a socket in its way, where the first run found none, removes it (`intercept/src/children.rs`).

**Cost.** A determinant for each such call.

**Limits.** The server and its workers run again, as [other children without a transcript](m51-unrecorded-children.md) do, and bar checkpoints while they live. The socket's folder must be on the rank's machine.

**Test.** `tests/bugs/process/forkserver-ends-job.py`.

**Attacked** by killing a rank that had used a pool of `forkserver` or of `spawn`. Both replay.
