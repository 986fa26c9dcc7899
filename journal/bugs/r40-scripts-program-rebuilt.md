# R40: a replay runs the rebuilt program of a script

**How it shows.** `exec ./model` was rebuilt and rank 0 killed. The job printed the new version's result, with code 0. That breaks P46.

**Cause.** Only the script is fingerprinted and staged. Its program is in no checkpoint yet.

**Fix.** Before the rank becomes that program, it reads it through the launcher, whose replies replay. If its machine's file differs from that or is gone, it runs a copy (`intercept/src/wrappers.rs`).
The program's libraries are [recorded like installed files](r12-replay-unchecked-on-disk.md#installed-files), so a replay waits, and names the file, until the first one is back. So is the program itself if it is installed,
has over 64 MiB (or 2 GiB for all ranks together), or finds libraries by `$ORIGIN`.

**Tests.** `scripts-program-rebuilt.py` and `scripts-library-rebuilt.py` in `tests/bugs/process`.

**Cost.** Each rank of a script gets its program once from the launcher, unless that is staged, and begins with a determinant for each library. A copy has another `/proc/self/exe`.

**Attacked** by running a script that starts its program by a relative link and goes on afterwards. It held.
By reading, those determinants give a script's rank something to lose before its first checkpoint, which a deterministic program did not have.
