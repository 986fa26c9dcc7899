# E2: an abort dropped what other ranks had printed

- **Found by** independent testing with recorded histories.
- **How it showed.** With a slow reader of stdout, 42,000 of 150,000 lines came that rank 0 had flushed long before another's `MPI_Abort`.
- **Cause.** Three timers stood in for knowing where the output ends: 250 ms for other ranks' stdout after an abort, 10 s for their files,
  and a second of silence for stderr at any end.
- **Fix.** Before every end, the launcher asks each rank's machine where the rank's stdout, stderr and file requests end, and publishes that much
  (`protocol/src/launcher/last_output.rs`). A rank that replays answers once it has caught up, and a new layout voids all answers. The simulator's
  launcher ends its jobs so too. A stop by the file service takes the same way. The 250 ms now only put the question off.
- **The one exception.** A rank that [has failed amid its replay](l431-abort-amid-replay-waits.md) may keep others from ever catching up. Then all answer
  at once, and the launcher says that output may be missing.
- **Test.** `tests/bugs/process/failure-cuts-slow-readers-output.py`.
- **Cost.** One round trip to each rank's machine at a job's end. A failed job waits for the replay of a rank that was lost, unless it is cancelled.
- **Tried in vain.** At first a crashed rank never answered, since only a living process took note that all had caught up.
