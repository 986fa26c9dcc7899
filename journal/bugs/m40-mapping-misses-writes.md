# M40: a shared mapping of a file misses later writes

**How it shows.** A rank mapped a file for reading, and another wrote to it. After a barrier the first saw the old byte, with code 0. That breaks P23.

**Cause.** The mapping is filled once (`intercept/src/files/mapping.rs`).

**Fix.** A shared mapping takes its rank's own writes at once, and is refreshed after each message and command until it is unmapped. That a mapping is gone is a determinant, and is looked for after 1, 2, 4 and so on refreshes.

**Cost.** While a mapped file has a writer, or once [messages are marked](m133-mapped-input-needs-launcher.md), each message that is received waits for the launcher, a change has the whole mapping read again, and the mapping takes a descriptor. After 4096 such waits stderr
says so, and that `chmod a-w` avoids them. A new field in a view.
On a host with twice as much load as cores, an `MPI_Allreduce` of two ranks then took 15 to 17 ms, against 0.07 to 0.12 ms with the file read-only.

**Tests.** `mapping-misses-writes.py`, `mapping-misses-later-writer.py` and `restored-mapping-misses-writes.py` in `tests/bugs/process`.

**Order by files and locks.** Any reply of the launcher may tell a program that a mapped file has changed. So mappings are also refreshed after each file call that has had one, and each reply says
whether the rank must [mark its messages](m133-mapped-input-needs-launcher.md), which carries the news through any chain of files and messages. That costs a further wait for each mapping and such call, and a byte in each reply.
The tests are `mapping-misses-unannounced-writer.py` and `mapping-misses-writes-ordered-by-files.py`.

**Read-only files** were not followed, so that a job had a way to avoid the cost above. Now they are, and so are mappings beyond the first 16, up to 80 in all. They are looked at only once messages are marked, which opening one for writing brings about.
A child does not, if all mapped files are read-only: the launcher has `inotify` watch them instead. The test is `mapping-of-read-only-file-misses-writes.sh`. Each takes two descriptors, and in a job whose messages are marked, a wait for each message and file call.

**A file that had lost its name** before it was mapped was not watched. Now the launcher opens it again by the rank's handle. The test is `mapping-of-removed-file.py`.

**Open.** A thread that only watches the memory, and a writer outside the job of which the rank hears only by a message; for a read-only file or beyond 16 mappings, any such writer, and for the former a child on another computer that changes its mode.
Only writers that have the file open already are followed beyond 80 mappings (`mapping-beyond-limit-misses-writes.sh`), and for a thread without MPI, whose scheduling would decide the requests.
The launcher cannot tell the rank instead: that might be computing, and the writer's next message would overtake the news. With 80 followed, that script takes 5 s instead of 1 s, and without a limit thousands of inputs would use up the launcher's descriptors.
Nor can the code be made 1: a later write is harmless if the file has been unmapped, and `munmap` is not seen.

**Attacked** with a mapped input that never changes. That found the cost above, which it then had too, and that such a job [stood still without a launcher](m133-mapped-input-needs-launcher.md).

Order by files was attacked with two ranks that take turns to write a file that both have mapped, beside threads that write and map, with kills before and after checkpoints, during the replay, and `attach`.
No byte was stale. Locks on a mapped file showed [M301](m301-lock-copies-mapping-again.md).

**Attacked again** with a mapping of a removed file that two ranks write in turn, through the faults of [M470](m470-removed-file-has-a-link.md). No byte was stale.

**Now** what cannot be followed [stops the job](../current-or-refused.md#m40), and the rest is a limit.

## Writes from outside the job

- **Found by** a review of the documented limits, and by the [file oracle](../file-oracle.md).
- **How it showed.** A rank wrote its mapped file, another program overwrote a part, and the mapping and `pread` kept the old bytes.
- **Cause.** The launcher took the new time for that of the rank's write. It had the kernel watch mapped files only once a command had run.
- **Fix.** It always does, and reads the watch before and after each request on such a file, so any other event is another process's (`files/src/service/mappings.rs`).
- **Test.** `tests/bugs/process/mapping-misses-outside-write.py`.
- **Cost.** An `inotify` instance for a job with shared mappings, and a read of it for each reply.
- **As on NFS.** A rank that only watches the memory sees nothing, and the watch does not see another computer's writes. `watched-mapping-stays-stale.py` shows stock MPICH doing the same on two mounts, and so did real NFS 4.1.

## A write between a child's two runs

- **Found by** seed 1799880599 of the file oracle.
- **How it showed.** Another program wrote a mapped file while a child waited for that, and the rank was killed. After the child's second run the mapping had the old bytes, with code 0.
- **Cause.** A collection refreshes a mapping if its file has changed since the child's start. A replay took that for the second start, but was given the launcher's answers of the first.
- **Fix.** It counts from the first start (`intercept/src/files/children/starts.rs`).
- **Test.** `tests/bugs/process/mapping-stale-after-second-run.py`.
