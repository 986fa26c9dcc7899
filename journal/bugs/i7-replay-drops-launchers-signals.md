# I7: a replaying rank gets one of the launcher's three signals

- **Found by** independent testing of replay and process images.
- **How it showed.** Ranks disagreed on the count, with code 0.
- **Cause.** `hold` keeps one bit for each signal, and the relay only the last stamp.
- **Fix.** Stamps now count the signals, from a base that the time gives each launcher. A rank keeps the last that it has heard of and the last that it has had, also across an `exec`.
  It holds the next only once the one before is no longer pending. So nothing needs a queue.
- **Test.** `tests/bugs/process/replay-drops-launchers-signals.py`.
- **Cost.** The missed signals come in a row as the replay ends, so a handler that only sets a flag still takes them for one.
- **Left,** from reading the code. They are merged if the first thread does not use MPI, and those of an earlier launcher are dropped once its successor has had the same signal.
