# I9: `rdtsc` does not replay after a spinning wait

- **Found by** independent testing of replay and process images.
- **How it showed.** With LLVM's OpenMP or TBB, one lost rank ended a job that sent a count of cycles.
- **Cause,** not confirmed by a change. `cycles` adds one to a reading that stands still, after the recording, and so counts the loop's turns.
- **Open.** `tests/bugs/process/cycle-counter-differs-after-spin.py` shows it. No fix has been tried. `MPI_Wtime` replays there.
