# R7: a pause dropped part of stdout

**How it showed.** `python -u` printed 33 of 150 MB, with code 0.

**Cause.** A pause stops the process, and a `write` that waits for room in a pipe then returns a short count. Undisturbed it never does, so programs ignore the count. The signal of a snapshot does the same to other threads.

**Fix.** `write` and `writev` to any blocking pipe go on until they are whole (`intercept/src/pipes.rs`). That covers copies of stdout and stderr, and pipes to children.

**Test.** `tests/bugs/process/pause-cuts-stdout.py`.

**Cost.** A program's own signal no longer cuts such a write short once a part has been written, since the two cannot be told apart. The handler runs, and the write goes on.

**Attacked** with a child, a socket and `pwritev2`: [R71](r71-pause-cuts-other-writes.md). By reading, a pause also makes `epoll_wait`, `semop` and `sigtimedwait` fail with `EINTR`, as any stop does on Linux; that is an error which the program sees.
