# M72: `/proc/self/fd/N/name` did not lead into an open folder

**How it showed.** An `open` by that path failed, where it works on Linux.

**Cause.** [M70](m70-file-by-its-descriptor.md)'s fix knew only paths that end with the number. The others found the descriptor's placeholder.

**Fix.** The folder's path takes the place of that beginning, as in `openat` (`intercept/src/files/names.rs`).

**Test.** `tests/bugs/process/folder-by-its-descriptor.py`.
