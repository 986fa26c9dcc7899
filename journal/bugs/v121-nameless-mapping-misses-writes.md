# V121: a mapping of a removed file missed a child's write

- **Found by** the [file oracle](../file-oracle.md) (seed 10255), once it no longer avoided [V64](v64-removed-file-is-split.md).
- **How it showed.** A child removed a file that both it and its rank had open. The rank mapped that, the child wrote it, and the mapping stayed as it was.
- **Cause.** A file without a name was taken to have no writers but ranks.
- **Fix.** Such a mapping is watched like any other. If it cannot be followed, as on a thread without MPI, the launcher watches the file by its descriptor, and stops the job at a write.
- **Tests.** `nameless-mapping-misses-child.py`, `nameless-mapping-misses-outsider.py` and `threads-nameless-mapping-misses-writes.py` in `tests/bugs/process`.
- **Cost.** That of [any watched mapping](m40-mapping-misses-writes.md), now also for a `tmpfile`.
- **An outside program's write,** of which the rank heard only from its child, was missed too (`nameless-mapping-misses-relayed-write.py`). Asking the launcher at every read of a pipe [bars a second run](v185-renamed-mapping-misses-child.md).
  So a removed file is spared that only if, at the child's start, a lease has proved that no other process has it open. If the child passes the news on by shared memory, the mapping is [as stale as on NFS](m40-mapping-misses-writes.md).
