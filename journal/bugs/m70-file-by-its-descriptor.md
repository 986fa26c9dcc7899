# M70: `/proc/self/fd/N` did not lead to the job's file

**How it showed.** A program wrote a `tmpfile()`, opened it by that name, and read nothing, with code 0. `stat` gave the size 0, and `readlink` gave `/dev/null`.

**Cause.** Such an `open` was a `dup`, which shares the position and ignores the flags. The other calls found the descriptor's placeholder.

**Fix.** A file that still has its name is opened by that, and any other gets a position of its own on the same handle. The other calls go to the open file (`intercept/src/files/names.rs`).
The standard streams stay duplicates.

**Test.** `tests/bugs/process/file-by-its-descriptor.py`.

**Cost.** Two more waits for the launcher. A file without a name cannot be opened for more than it was at first, nor linked.

**Attacked** by running appends, `fopen` of `/dev/fd/N`, and a renamed and a removed file, all as under MPICH. A folder showed [M72](m72-folder-by-its-descriptor.md).
