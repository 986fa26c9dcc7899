# V1: a rank missed what its own child had written

- **Found by** independent testing of the job's files, and of a scientist's everyday use.
- **How it showed.** A rank looked at a file while its child ran, waited for the child, and got the old answer. A Python `Pool` summed 0 for 10.
- **Cause.** Caches were doubted only at messages and requests. A child also speaks by its end, by pipes and by signals.
- **Fix.** Names are [not cached](v4-removed-folder-still-seen.md). From a child's start, every call on an open file asks the launcher, until one finds that the rank has no descendant left; that finding is a determinant. Shared mappings of changed files are refreshed when a child is collected, and after a transcribed read of its pipe.
- **Test.** `tests/bugs/process/rank-misses-what-its-child-wrote.py`.
- **Cost.** A determinant and a wait for each read while a child lives.
- **Not taken.** Doubting caches at `waitpid` and at reads of pipes misses signals and shared memory.
- **Later.** Without a transcript, any thread's `read`, `readv` or `recv` beside a living child now refreshes them too. The test's way for that is `mapping-beside-shared-memory`.
- **Signals and semaphores.** So does, on a thread that uses MPI, a wait that takes a signal or a shared semaphore (`mapping-misses-signalling-child.py`). That costs a `stat` for each mapping and such wait beside a child, and [V20](v20-mapped-input-bars-second-run.md) holds if timing decides their number.
- **Left.** A mapping stays stale until the next such call if the rank learns of the write by memory alone: a flag, also a handler's, or a lock that processes share (`mapping-misses-childs-flag.py`). Only a mapping of the real file would follow that, and no replay could repeat what it shows.
