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
- **Memory alone.** A flag in shared memory, or a handler's, gives no call at which to refresh a copy. So from a child's start the mapping shows the machine's real file, until the rank finds itself alone or is saved (`intercept/src/files/mapping/overlay.rs`, `mapping-misses-childs-flag.py`).
  The copy is refreshed as before, since a replay that reads a transcript has only that. It costs two waits for each mapping and start.
- **A second run** cannot have the real file, which may be newer than the first run found it. If its rank has shared memory, or handles or blocks a signal, the job stops before that child opens a mapped file to write (`second-run-writes-mapped-file.py`).
- **Not taken.** Mapping the real file only where there is no transcript: a child's signal shows that only afterwards.

## Attacked

Three kinds of program that had been right read stale bytes with the overlay, and ended with code 0 (`mapping-stale-around-a-child.py`).

- **Two mappings of one file.** The first overlay to be lifted took every piece in its pages, so a long mapping got a short one's copy. Each now remembers where it was put.
- **`mremap`.** A mapping that had grown belonged to no overlay, and kept the real file for good.
- **A file that left its name,** on another computer than the launcher's, could not be opened again, so its cached pages stayed. It is now opened by a descriptor. Where that fails too, the copy comes back.
  Only `bindfs` was tried, where it does fail, and not NFS.

These held: `mprotect` and a partial `munmap`; a kill after each way; and `numpy.memmap` beside `multiprocessing.Pool` and `subprocess`, with kills and a move. A child that writes a removed file stops the job.
Twenty children beside a mapping of 200 MB took 1.4 s, and 1.7 s before the overlay.

## A file that has left its name

`renamed-mapping-misses-childs-flag.py` showed five ways to a stale byte and code 0, on `bindfs`. That caches a file by its name, so the launcher's rename makes two files of it on the rank's machine.

| The child | Why the rank missed it |
| --- | --- |
| opens the new name, and sets a flag | The overlay shows the old name's pages |
| had the file open before its rename or removal, and sets a flag | The rank's own write had brought the copy back |
| had it open before the rank removed and then mapped it | There was no name by which to make an overlay. That needs no network. |
| opens the new name, and reports through a pipe | The cached status of the old name said that nothing had changed |

**The pipe is now right,** since that status is asked of the server. That costs a round trip to it for each mapping, and each read of a pipe beside a child.

**A flag stops the job.** The rank tells its supervisor of each mapping that shows a copy beside children, or a file of another computer's (`rank_supervisor/mapped_files.rs`).
That looks for processes which have the file open or mapped for writing, and judges each later opening. It stops the job once there is one, and the rank has shared memory, uses a named object, or is sent a signal by a child.

**A first draft** stopped a child that had merely inherited the rank's descriptor, since a rename alone counts as a change, and lifted the overlay. That now stays while it has the same bytes as the refreshed copy.

**Not taken.** An overlay of the new name would miss a child that has the old one open, and no mapping can show both. Dropping the cached pages fails while any other process has them mapped.

**Cost.** No plain `write` is seen, so the stop also meets a child that has such a file open and never writes it, or that reports through a pipe while its rank has shared memory for another purpose. Those were right before.
Real NFS goes by handles, so by our reading it keeps its overlay. That was not run.
