# M460: each lock copies a mapped file that is being written

**How it shows.** A rank maps a file of 4 MiB, and changes one byte of it under each of 20 locks. The launcher reads 73 times the file's size. A transaction on an SQLite database of 30 MB with `PRAGMA mmap_size` takes 0.4 s.
The results are right, but each copy stays in the log until the rank's next checkpoint.

**Cause.** A lock counts as a change unless the file's time is old ([M301](m301-lock-copies-mapping-again.md)), and a change has the whole mapping read again ([M40](m40-mapping-misses-writes.md)).

**Open.** `tests/bugs/process/lock-copies-written-mapping.py`. No fix has been built. Times are coarse, so a recent one does not tell the rank's own write from another program's, and `inotify` misses other computers.
The rank would have to ask for the checksums of the file's pieces, and fetch only those that differ.
