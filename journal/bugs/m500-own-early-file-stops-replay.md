# M500: a replay from the start was refused files that its own commands had made

**How it showed.** A Python wrapper prepared a rank's input, and the rank was lost before its first checkpoint. The job stopped with "a second time" if a Fortran program had written or read
a file that was made since the launch, if such a file was read through a symbolic link, or if it was made under `timeout`. These jobs were right before the fourth fix of [R41](r41-calls-that-bypass-the-launcher.md).

**Cause.** Fortran's `OPEN` is for update, and every update was refused. The replay knew its own files by the names that it had used, and did not see what `timeout` runs, which has another process group.

**Fix.** An update of a file that has not been written since the rank joined gets a copy. The job stops only if that has come to differ from the file when it is removed or renamed, or as the rank joins (`intercept/src/files/early/updates.rs`).
Symbolic links are followed, and a child also seeks its rank in the group of its leader's parent.

**Test.** `tests/bugs/process/own-early-file-stops-replay.py`.

**Cost.** Such a file is copied and compared, up to 256 MiB. What `timeout` runs is now refused a second append, like any other child.

**Attacked** with counters that are updated through links, under `timeout`, or then removed, replaced or moved with their folder. Those stop the job, but for a hard link.
A flag that is read and then set in place stopped it before, and now gives a wrong answer ([M411](m411-replay-reads-own-early-write.md)).
