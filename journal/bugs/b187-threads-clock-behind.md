# B187: a restored rank with a second thread reads a monotonic clock that is still behind

- **Found by** independent testing of the fix of [Z10](z10-monotonic-after-loss.md).
- **How it shows.** With one idle thread, the first one or two steps after the replay read 5.1 s where `MPI_Wtime` has counted 10.7 (7 of 7 runs; 0 of 4 without the thread).
  So ranks can still disagree on whether a limit has passed, as in Z10.
- **Cause.** `has_replayed_readings` in `rank/src/readings.rs` is false for a rank with threads until `may_be_repeating` ends. That takes roll calls of the whole job, while the rank already makes new readings and passes barriers.
- **Fix.** A monotonic clock also catches up as a recorded thread reads it afresh, for the first time since a message, if the journal has no later reading by that thread and no thread may yet be given one of that clock (`is_past_records` in `rank/src/unnumbered.rs`).
  That is the point from which `MPI_Wtime` gives the true time too. A thread whose readings are not recorded never decides this, since it could be anywhere in the replay.
- **A first version** decided before the reading. It still left the clock behind where a second thread's readings were recorded (4 of 5 runs), since only the reading itself waits for those; and after a dynamic OpenMP loop (2 of 5), whose unused readings only it drops.
  The second was right in 21 of 21 runs of seven patterns of threads, on three cores of a loaded host. Before either, all six that ended were behind, in both of two runs.
- **Test.** `tests/bugs/mpi/threads-clock-behind.py`.
- **Cost.** A few loads and stores for each reading; not measured.
