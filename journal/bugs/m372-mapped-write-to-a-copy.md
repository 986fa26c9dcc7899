# M372: a child's write through a mapping of a copy was lost unnoticed

**How it showed.** A forked child mapped its rank's `TemporaryFile`, read it and wrote it. The write was lost, and both ended with 0. Before [M340](m340-child-cannot-write-update-file.md) the mapping was refused.

**Cause.** A write to the child's copy was told by its size and time. In memory, a write to a page that has been read through the mapping changes neither.

**Fix.** A copy that has been read or mapped is compared by a checksum, so such a write stops the job like any other (`intercept/src/files/children/updates.rs`).

**Test.** `tests/bugs/process/child-maps-nameless-file.py`.

**Cost.** Each copy is read once more as it is made, and again if the child has used it.

**Attacked** with mappings in another program, through a reopened descriptor, and with `SIGCHLD` ignored. Each write stopped the job, and a private mapping did not.
