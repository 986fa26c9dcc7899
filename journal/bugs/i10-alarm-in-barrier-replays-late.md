# I10: an alarm at an OpenMP barrier replays late

- **Found by** independent testing of replay and process images.
- **How it showed.** One lost rank ended the job as not deterministic.
- **Cause.** A signal that met a wait in the kernel was handled at once. But a replay need not wait at that barrier at all.
- **Fix.** A wait on a futex without a time limit now counts as computing, so the signal is held until the next point. `sem_wait` is excepted, since a signal or its handler may end that.
- **Tried.** With a patience of 0.25 s, 4 runs of 20 failed on four cores that two other pools and a compiler shared, presumably since barriers took longer.
- **Test.** `tests/bugs/process/alarm-in-barrier-replays-late.py`.
- **Cost.** A handler waits for up to 1 s while the first thread is at a barrier, a lock or a join. After such a wait, signals are handled at once for 10 s,
  so that a program whose threads wait for the handler loses a tenth of its time at most. Those signals replay as badly as before.
- **Open.** So does a signal amid a wait of over 1 s that the replay need not make (`alarm-in-long-wait-replays-late.py`, expected to fail). The ends of such waits would have to be points, which was not tried.
