# V167: Python could not copy a link on a machine without the job's directory

- **Found by** independent testing of the clients.
- **How it showed.** `shutil.copytree(symlinks=True)` got `ENOENT` for a link that existed.
- **Cause.** `llistxattr` and `lgetxattr` went to the rank's machine.
- **Fix.** They fail with `ENOTSUP` on the job's files, as the forms that follow links do, and Python goes on.
- **Test.** `tests/bugs/process/copy-of-link-fails.py`.
- **Cost.** They fail too where the machine has the file.
- **Left.** `lsetxattr`, `removexattr` and the forms with a descriptor still go to the machine (from reading the code).
