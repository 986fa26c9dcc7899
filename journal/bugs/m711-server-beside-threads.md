# M711: a child that lived all along made a replay of threads hang

**How it showed.** A pool's tasks ran commands under a lock, while the main thread kept a server and polled for their end. The replay never ended. It had worked before the second fix of [M420](m420-threads-children.md).

**Cause.** The wrong thread had the lock, and waited for its place. A replay held on to its hints as long as any child existed, since that one's end might let the awaited thread go on.

**Fix.** Only a child counts that still runs, and that another thread without MPI has started (`is_task_running` in `intercept/src/files/children/mod.rs`).

**Test.** `tests/bugs/process/server-hangs-threads-replay.py`.

**Cost.** A replay gives its hints up after 10 s behind a long child of the thread that uses MPI.

**What remains.** The same hang, if another thread without MPI has started the server. That looks like a pool's long task, behind which the hints must hold.

**Attacked** with a pool that has one slow task among quick ones, and with threads that take commands from a queue, which held. A `multiprocessing.Pool` that renews its workers can hang for another reason ([M770](m770-renewed-workers.md)).
