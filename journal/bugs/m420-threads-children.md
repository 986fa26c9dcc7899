# M420: children of a thread pool stopped a replay

**How it showed.** Two threads each ran `subprocess.run(…, stdout=file)`. If the children ended in another order in a replay, the job stopped as "not deterministic".

**Cause.** [Threads' file calls](m9-threads-and-files.md) are known by what they do, and passing on a child's output looked the same for every file.

**Fix.** It names its file (`enter_for_child` in `intercept/src/files/order.rs`).

**Test.** `tests/bugs/process/threads-children-stop-replay.py`.

**Cost.** A record for each such write.

**Attacked** with a pool of four threads and 40 such children. Two replays of eight stopped, and five of five with an older build.

**Second fix.** All starts still looked alike, so one thread took another's place in the order, and then waited for a call that comes only after that one's start. So did all children's writes to one file.
A call of a thread without MPI now carries a hint (`rank/src/file_order.rs`): for a write its first bytes, and for a start the files that the thread has opened and still has, and the command.
That is known for `posix_spawn` and `popen`, and is read from the frame of Python's `subprocess` at a `vfork`. A command may hold the time, so a replay that waits in vain gives the hints up, and goes on as before.

The tests are `threads-starts-stop-replay.py` and `threads-children-share-log.py`. The cost is that such a replay stands still once, for 2 s, or for 10 s if some thread is at work or wakes on a timer.
It was attacked with pools of four threads and 24 or 40 children that write their own files, a common log or pipes, or read files, with the kill at a random point. That found [M630](m630-renumbered-descriptors.md).

**Third fix.** Such children are now [followed by a checkpoint](../episodes.md). Only a loss before that can still meet this case, as a part of M12: tasks that begin with the same command, or with a plain `fork`, and open their files only afterwards (`same-commands-stop-replay.py`). Nothing at such a start shows which task it is for.
The thread's last call does not either, since that may be of its task before.

**The second fix was attacked** with pools, `asyncio`, `multiprocessing`, OpenMP and Fortran. Two programs that had replayed no longer did ([M710](m710-timed-command.md), [M711](m711-server-beside-threads.md)), and two never had ([M712](m712-logging-threads.md), [M713](m713-teams-commands.md)).
Pools whose commands name a free slot, or start under a lock, pay the 2 s or 10 s.

**Fourth fix.** `threads-children-share-log.py` once stopped under load, with only one child's line in the log. We looked for a fault in the replay, and 33 reruns showed nothing. But that line was missing from the first run.
A loop without any fault lost it in 3 rounds of 260: one thread had collected its child while the other was starting one. The start's own request to the launcher then found no child, and ended the loan of the log,
so the new child got no descriptor for it. Now nothing ends while a start is under way (`starts::is_under_way`). The test is `child-starts-as-another-ends.py`.
