# L820: a job ended with 0 before the files of its ranks' children were synced

**How it showed.** A rank wrote a file, and its child replaced that by another, as `gzip` does. The job ended with 0, the power was cut, and the new file was empty.

**Cause.** The launcher syncs what it has written itself, and [every writable file system after a command](l8-holes-in-syncing.md). A child's writes pass it by.

**Fix.** If the launcher has heard of a child's start, its last sync covers every writable file system, as that of each archived set does. A child on another machine needs a shared file system, whose server that
machine's kernel writes to as the child closes the file.

**Test.** `tests/bugs/power/childs-files-not-synced.py`.

**Cost.** The end of such a job waits for everybody's writes to those file systems, and on FUSE for a search of the job's folders. A failed disk among them now makes its code 1 ([L730](l730-dead-mount-ends-job.md)).

**Left,** by reading, as part of [M12](m12-children.md): a launcher of `attach` that hears of no start may not know of earlier children, and a power cut amid the job can lose a child's unsynced writes.

**Attacked** with a power cut after Python's `subprocess`, a `fork`, a child in the background and `MPI_Abort`, the first and last on a named pool too. The files stayed, codes were as the programs gave them, and a job without children
called no `syncfs`. The gap at `attach` is real: if the launcher is killed after the last child has started, the next ends with 0, and a power cut then empties the children's files.
