# M710: a replay crawled where a thread's command held the time

**How it showed.** A thread without MPI ran one command 80 times, with a time among its words. From the 65th on the replay stood still for 4 s at each start, or for good if another thread woke on a timer. It had worked before the second fix of [M420](m420-threads-children.md).

**Cause.** A start gave its hint as its file too, and a change of file is what calls for a record. With another hint the replay awaited records that the first run had never made.

**Fix.** A start has no file, as before, so hints decide nothing about which calls have records (`intercept/src/files/order.rs`).

**Test.** `tests/bugs/process/timed-command-slows-replay.py`.

**Cost.** A start has a record, and so a hint, only within 64 calls of a change of file or thread.

**Attacked** with pools of threads whose commands hold the time. None crawled, but their replays stop, as with older builds. For `popen` the notice of each start names its command, and is compared.
