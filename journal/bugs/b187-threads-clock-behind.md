# B187: a restored rank with a second thread reads a monotonic clock that is still behind

- **Found by** independent testing of the fix of [Z10](z10-monotonic-after-loss.md).
- **How it shows.** With one idle thread, the first one or two steps after the replay read 5.1 s where `MPI_Wtime` has counted 10.7 (7 of 7 runs; 0 of 4 without the thread).
  So ranks can still disagree on whether a limit has passed, as in Z10.
- **Cause.** `has_replayed_readings` in `rank/src/readings.rs` is false for a rank with threads until `may_be_repeating` ends. That takes roll calls of the whole job, while the rank already makes new readings and passes barriers.
- **Possible fix.** Catch up once the rank has sent or taken a message that is new, since no recorded reading can follow that.
- **Test.** `tests/bugs/mpi/threads-clock-behind.py`.

Open.
