# M630: a replay of a child stopped the job where threads open files

**How it showed.** The main thread ran children beside a thread that wrote a log, or a pool's children had files for their stdin. Most replays stopped as "not deterministic".

**Cause.** Where threads open files or pipes, timing decides the numbers of descriptors. A transcript ([M12](m12-children.md)) demanded the same numbers, and a start asked the launcher about the open files in their order.

**Fix.** In a program with threads a transcript's reads and writes are known by their order, and of a `poll` it keeps only the events (`intercept/src/files/children/transcript.rs`). A start asks in the order of the launcher's handles.

**Test.** `tests/bugs/process/renumbered-files-stop-replay.py`.

**Cost.** Such a replay no longer notices that the program reads a child's pipes in another order; the replay check judges what comes of that.

**Limits.** Once a number has differed, a `select`, or output that is still unread when the last child is collected, stops the job as before. For those only the number tells which pipe is meant.

**Attacked** with children of the main thread beside a thread that logs to the same file, which replayed, also after two kills. One beside another thread's child may still stop the job ([M713](m713-teams-commands.md)).
