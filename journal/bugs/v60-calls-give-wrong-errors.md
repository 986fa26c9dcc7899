# V60: calls on an unfit descriptor gave the wrong error

- **Found by** the [file oracle](../file-oracle.md).
- **How it showed.** `mmap` gave `EBADF` for a file that was open only for writing and `EISDIR` for a folder, where Linux gives `EACCES` and `ENODEV`. `fstatat` below a removed file gave `ENOENT` for `ENOTDIR`.
- **Cause.** Each passed on the error of the read or search by which it is carried out.
- **Fix.** They check the descriptor first.
- **Test.** `tests/bugs/process/calls-give-wrong-errors.py`.
- **Cost.** None.
