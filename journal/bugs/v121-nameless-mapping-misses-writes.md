# V121: a mapping of a removed file missed a child's write

- **Found by** the [file oracle](../file-oracle.md) (seed 10255), once it no longer avoided [V64](v64-removed-file-is-split.md).
- **How it showed.** A child removed a file that both it and its rank had open. The rank mapped that, the child wrote it, and the mapping stayed as it was.
- **Cause.** A file without a name was taken to have no writers but ranks.
- **Fix.** A rank that has started a child watches such a mapping too.
- **Test.** `tests/bugs/process/nameless-mapping-misses-child.py`.
- **Cost.** That of [any watched mapping](m40-mapping-misses-writes.md).
- **Left.** It is refreshed at a file call or message, but not by a read of the child's pipe. A rank without children misses any other process (`nameless-mapping-misses-outsider.py`).
