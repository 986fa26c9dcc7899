# M712: threads that log under Python's lock stop a replay

**How it shows.** The four threads of a pool each call `logging.error`, with a `FileHandler`. Most replays stop as "not deterministic", with or without children. Older builds do the same.

**Cause.** A replay repeats the order of the writes ([M9](m9-threads-and-files.md)), but not that of the handler's lock. A thread that takes the lock too early waits for a write that needs the lock. After 4 s it goes first, and the replay check stops the job.

**Test.** `tests/bugs/process/logging-threads-stop-replay.py`, expected to fail.

**Tried, and undone.** A write waits for no reply. So a replay put aside any write of a thread without MPI that had a later place, let that thread go on, and made the write when its place came.
The script passed, and so did eight replays of eight with a pool of four threads. But the file then has the first run's order, and the program's memory the replay's. A program that, under one lock,
appends a row to a file and its name to a list ended with code 0 and a list that did not match the file, in six replays of eight. Without the change it is right, or is stopped.

**Open.** The calls of that program are those of `logging`, so no rule about writes can let one go on and stop the other. Nor would it be safe to know `logging` by its frames, since a program may log under a lock of its own.
The lock's order would have to be repeated. But a pool gives a task to whichever thread is free, and nothing shows at the lock which line is to follow.

**Lines with times** stop every replay, even with one thread and with the change above, since that thread's clocks are not recorded. [M80](m80-unrecorded-threads-clock.md) has the attempt to record them.
