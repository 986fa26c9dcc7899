# R41: file calls that bypass the launcher are not replayed

**How it shows.** Two ranks appended three lines, after one was lost. A replay's `scandirat` found a file that the rank made only later. Both jobs ended with code 0.
That breaks P22.

**Cause.** Before it joins, a process has no stream to the launcher. libc's `scandirat` makes its system calls inline, and nothing sees those of `io_uring`.

**Fix.** `scandirat` goes to `scandir`. If the journal shows that an earlier process of the rank has joined, and had no such file left on its machine, a file of the job's directory that is opened only for writing before joining, and is
there, is not written again (`intercept/src/files/early.rs`). What is still open when the process joins becomes the job's ([S40](s40-early-file-voids-checkpoint.md)).

**Rejected.** Passing over such writes on every replay: a wrapper may give the file to the program as its stdout. Sending early writes to the launcher: they hold times that cannot be recorded yet, so every replay would differ.

**Cost.** Two more determinants for such a rank.

**Tests.** `tests/bugs/process/early-write-is-doubled.py` and `tests/bugs/process/scandirat-replays-newer-folder.py`.

**Open.** Children before joining (`tests/bugs/process/early-command-is-doubled.py`), files that are opened for reading and writing, a rank that is lost before it has recorded anything, and calls without libc.

**Attacked** with a write that only the first process makes, which stopped the replay ([M46](m46-early-habits-stop-replay.md)), and with `logging` and `tempfile`, which work.
