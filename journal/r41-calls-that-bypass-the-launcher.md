# R41: file calls that bypass the launcher are not replayed

**How it shows.** Two ranks appended three lines, after one was lost. A replay's `scandirat` found a file that the rank made only later. Both jobs ended with code 0.
That breaks P22.

**Cause.** Before it joins, a process has no stream to the launcher. libc's `scandirat` makes its system calls inline, and nothing sees those of `io_uring`.

**Open.** No fix has been tried. `scandirat` could be interposed as `scandir` is. A rank that has written early could refuse to replay from its start, as one whose
early reads have changed does ([M13](m13-replay-reads-newer-files.md)).

**Tests.** `tests/bugs/process/early-write-is-doubled.py` and `tests/bugs/process/scandirat-replays-newer-folder.py` are expected to fail.
