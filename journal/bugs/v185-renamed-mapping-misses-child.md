# V185: a mapping of a renamed file missed a child's write

- **Found by** a review of the code behind [V121](v121-nameless-mapping-misses-writes.md).
- **How it showed.** A rank mapped a file, and renamed or removed it. Its child wrote the file and answered by a pipe. The mapping kept the old bytes, with code 0.
- **Cause.** After a read of the pipe, the rank asked the launcher only if the file [at the old path](v20-mapped-input-bars-second-run.md) had changed.
- **Fix.** It also asks if that path no longer leads to the file (`intercept/src/files/mapping.rs`). A file that has been nameless while the rank had no descendant is spared, since no child can have it.
- **Test.** `tests/bugs/process/renamed-mapping-misses-child.py`.
- **Cost.** With such a mapping, each read beside a child waits for the launcher, and a loss amid a child that writes files stops the job (V20). That may also hold for a file that a replay has mapped on a machine which has its folder, but not that very file.
- **Tried in vain.** Without the exception, a program that maps its input and removes it at once met that stop (`removed-input-bars-second-run.py`).
