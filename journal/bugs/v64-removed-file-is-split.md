# V64: a removed file is split between a rank and another process

- **Found by** the [file oracle](../file-oracle.md).
- **How it showed.** On a named pool, a rank and its child had a file open, and a command removed it. The rank then missed the child's writes, with code 0. The child found the sticky bit set.
- **Cause.** The launcher keeps a removed file for `attach`. It cannot link one that has no name left, so it moves the ranks to a copy.
- **Fix.** None yet. A link beforehand would show in every open file's count of links. A lease tells whether others have the file open only if the launcher has it open once, and without the copy `attach` must refuse.
- **Test.** `tests/bugs/process/removed-file-is-split.py`.
- **Cost.** None.
