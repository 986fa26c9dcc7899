# M31: a checkpoint filled a mapping beyond the end of its file

The fix of [M7](m7-memory-after-a-restore.md) made the copy of a mapped file as long as the mapping, and a snapshot reads all of it, which gives each page memory.
A database maps gigabytes of a small file. A copy that is mapped for reading now ends with the file, also after a restore (`tests/bugs/process/oversized-mapping-fills-memory.py`).

**Cost.** Reading beyond that gives `SIGBUS`, as on Linux, also if the file has grown since; it gave zeros.

A private, writable mapping gets anonymous zeros beyond the file's end, since its program may yet make the file longer. Only those that are written take memory
(`tests/bugs/process/private-mapping-fills-memory.py`). It is then two mappings, so an `mremap` that makes the whole longer fails with `EFAULT`.

**Attacked** by running such an `mremap`. It used to succeed, but then gave `SIGBUS` in all that it had added, so no program that uses the addition has been lost.
