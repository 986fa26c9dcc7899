# V64: a removed file is split between a rank and another process

- **Found by** the [file oracle](../file-oracle.md).
- **How it showed.** On a named pool, a rank and its child had a file open, and a command removed it. The rank then missed the child's writes, with code 0. The child found the sticky bit set.
- **Cause.** The launcher keeps a removed file for `attach`. It cannot link one that has no name left, so it moves the ranks to a copy.
- **Fix.** It copies a file only if a write lease shows that no other process has it open or mapped. Its own handles share one open file description for that moment (`files/src/service/other_openers.rs`).
  Until then the [keeper](../lapsed-locks.md) has a descriptor of the file, which the next launcher on that computer opens again (`locking/pins.rs`). The same rule holds for the copies that a rank's own removal needs, on another file system or beside an undo log.
- **Test.** `tests/bugs/process/removed-file-is-split.py`. The oracle no longer avoids the case.
- **Cost.** While another process has such a file open, or no lease can tell, `attach` refuses if the keeper is lost too. With `--archive`, a rank's write to it then cannot be undone, which stderr says.
- **Not taken.** A link beforehand would show in every open file's count of links.
- **Without leases.** None tells of a network file system, or of another user's file. A search of `/proc` was tried as the proof, and missed other computers, other users and mappings.
  Such a file is now copied only if the rank has made it under a new name within the last second, has not used it, and that search finds nobody. So a Fortran scratch file still outlives the launcher's computer.
  The tests are `removed-file-is-split-without-leases.py` and `removed-file-is-split-from-mapping.py`, on a `ramfs`.
