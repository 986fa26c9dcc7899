# V64: a removed file is split between a rank and another process

- **Found by** the [file oracle](../file-oracle.md).
- **How it showed.** On a named pool, a rank and its child had a file open, and a command removed it. The rank then missed the child's writes, with code 0. The child found the sticky bit set.
- **Cause.** The launcher keeps a removed file for `attach`. It cannot link one that has no name left, so it moves the ranks to a copy.
- **Fix.** It copies a file only if a write lease shows that no other process has it open or mapped. Its own handles share one open file description for that moment (`files/src/service/other_openers.rs`).
  Until then the [keeper](../lapsed-locks.md) has a descriptor of the file, which the next launcher on that computer opens again (`locking/pins.rs`). The same rule holds for the copies that a rank's own removal needs, on another file system or beside an undo log.
- **Test.** `tests/bugs/process/removed-file-is-split.py`. The oracle no longer avoids the case.
- **Cost.** While another process has such a file open, or no lease can tell, `attach` refuses if the keeper is lost too. With `--archive`, a rank's write to it then cannot be undone, which stderr says.
- **Not taken.** A link beforehand would show in every open file's count of links.
- **Without leases.** None tells of a network file system, or of another user's file. Before it copies such a one, the launcher searches `/proc` for a descriptor of it, which costs a `readlink` for each that the user's processes have. The test is `removed-file-is-split-without-leases.py`, on a `ramfs`.
- **Left.** That search misses other computers, other users, and a process that has only a mapping (`removed-file-is-split-from-mapping.py`). If a rank removes such a file outside the file system of the job's directory, and has had no child, it is copied all the same, or no Fortran scratch file would outlive the launcher's computer. So it is beside an undo log.
