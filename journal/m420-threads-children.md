# M420: children of a thread pool stopped a replay

**How it showed.** Two threads each ran `subprocess.run(…, stdout=file)`. If the children ended in another order in a replay, the job stopped as "not deterministic".

**Cause.** [Threads' file calls](m9-threads-and-files.md) are known by what they do, and passing on a child's output looked the same for every file.

**Fix.** It names its file (`enter_for_child` in `intercept/src/files/order.rs`).

**Test.** `tests/bugs/process/threads-children-stop-replay.py`.

**Cost.** A record for each such write.

**Attacked** with a pool of four threads and 40 such children. Two replays of eight stopped, and five of five with an older build.

**Open.** All starts still look alike. In a replay one thread may take another's place in the order, and then wait for a call that comes only after that one's start. The job stops
(`threads-starts-stop-replay.py`, expected to fail). A fork does not show which task it is for, and the thread's last file does not either, since that may be of its task before.
