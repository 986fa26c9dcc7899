# M712: threads that log under Python's lock stop a replay

**How it shows.** The four threads of a pool each call `logging.error`, with a `FileHandler`. Most replays stop as "not deterministic", with or without children. Older builds do the same.

**Cause.** A replay repeats the order of the writes ([M9](m9-threads-and-files.md)), but not that of the handler's lock. A thread that takes the lock too early waits for a write that needs the lock. After 4 s it goes first, and the replay check stops the job.

**Test.** `tests/bugs/process/logging-threads-stop-replay.py`, expected to fail.

**Open.** No fix has been tried. A write waits for no reply, so a replay could put an early one aside until its place comes, and let its thread go on.
