# A12: no `attach` worked once a child had removed an open file

- **Found by** independent testing of the operator's tools.
- **How it showed.** Even `attach --force` gave code 1.
- **Cause.** Open files without a name were kept after commands only. The launcher hears nothing of a child's removals.
- **Fix.** Once a job has had children, the launcher looks for such files every 100 ms, and for any job as it leaves.
- **Test.** `tests/bugs/operations/attach-fails-after-childs-removal.py`.
- **Cost.** A few calls for each open file and look, which is rarer where over 100 are open; and a copy of the removed file.
- **Left.** A launcher that is killed before its next look still loses the file. So does any, unless [a lease shows no other writer](a42-childs-writes-to-removed-file-are-lost.md). That takes the user's own file on a local disk, which one rank has open or none can write.
  A link that is made in advance would close both gaps, and [break `gzip`](a9-archive-breaks-gzip.md).
- **Not tried.** With several writers, the launcher's own descriptors bar the lease. They could share one open file, once access modes and locks no longer depend on each having its own.
