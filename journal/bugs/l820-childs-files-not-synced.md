# L820: a job ended with 0 before the files of its ranks' children were synced

**How it showed.** A rank wrote a file, and its child replaced that by another, as `gzip` does. The job ended with 0, the power was cut, and the new file was empty.

**Cause.** The launcher syncs what it has written itself, and [every writable file system after a command](l8-holes-in-syncing.md). A child's writes pass it by.

**Fix.** If the launcher has heard of a child's start, its last sync covers every writable file system, as that of each archived set does. An empty file among the job's records tells a launcher of `attach` so. A child on another machine needs a shared file system, whose server that
machine's kernel writes to as the child closes the file.

**Tests.** `tests/bugs/power/childs-files-not-synced.py` and `attach-forgets-childs-files.py`.

**Cost.** The end of such a job waits for everybody's writes to those file systems, and on FUSE for a search of the job's folders. A failed disk among them now makes its code 1 ([L730](l730-dead-mount-ends-job.md)).

That wait seems once to have taken 52 s on a busy disk, in which `status` said `running` and `child-after-a-move.py` failed. A launcher that is held up repeats its last ping, so machines now report that after 8 s
(`tests/bugs/process/slow-sync-says-running.py`).

**Left,** by reading, as part of [M12](m12-children.md): a power cut amid the job can lose a child's unsynced writes.

**Attacked** with a power cut after Python's `subprocess`, a `fork`, a child in the background and `MPI_Abort`, the first and last on a named pool too. The files stayed, codes were as the programs gave them, and a job without children
called no `syncfs`. If the launcher was killed after the last child had started, the next ended with 0, and a power cut emptied the children's files. Hence the file among the records, which has not been attacked.
