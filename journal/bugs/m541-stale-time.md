# M541: `fstat` gave the time from before the rank's own write

**How it showed.** A program wrote to a file and compared its time of modification, which had not changed. The code was 0, and there was no fault.

**Cause.** Writes do not wait, and the rank kept only the size of its cached status up to date.

**Fix.** The first `fstat` after a change asks the launcher (`files/src/client/contents.rs`).

**Test.** `tests/bugs/process/fstat-misses-own-write.py`.

**Cost.** That wait, which `fseek` to the end may have too. It ends a leave to write directly. `lseek` does not wait.

**Attacked** with loops of small and large writes. Only one that seeks to the end before each `fwrite` was much slower: 5,000 rounds took 2 s instead of 0.02 s on a pool on loopback.
