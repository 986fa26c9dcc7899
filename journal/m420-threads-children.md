# M420: children of a thread pool stopped a replay

**How it showed.** Two threads each ran `subprocess.run(…, stdout=file)`. If the children ended in another order in a replay, the job stopped as "not deterministic".

**Cause.** [Threads' file calls](m9-threads-and-files.md) are known by what they do, and passing on a child's output looked the same for every file.

**Fix.** It names its file (`enter_for_child` in `intercept/src/files/order.rs`).

**Test.** `tests/bugs/process/threads-children-stop-replay.py`.

**Cost.** A record for each such write.
