# I9: `rdtsc` does not replay after a spinning wait

- **Found by** independent testing of replay and process images.
- **How it showed.** With LLVM's OpenMP or TBB, one lost rank ended a job that sent a count of cycles.
- **Cause.** A reading that stood still was raised by one after it had been recorded, and so counted the loop's turns.
- **Fix.** It is raised before, and a replay gives a recorded reading as it is. The readings within those libraries only limit their spinning, and are left to the machine.
  Among threads, `rdtsc` is no longer a place where signals are handled, since its count varies.
- **Rejected, untried.** A fresh value for each place in the program would make a record of each reading in a tight loop with two places.
- **Test.** `tests/bugs/process/cycle-counter-differs-after-spin.py`. Debian's `libomp` 14 also went through two losses, with both wait policies. TBB was not run.
- **Cost.** Where a replay spins for longer than the first run, the counter may step back after the loop.
- **Open.** After a burst of 4,096 readings, a place that is passed again within 20 µs still counts the turns of a spinning wait in between (`cycle-counter-differs-around-short-spin.py`, expected to fail).
  Giving each place a stride of its own was rejected, untried: past the last record, differences could then be negative.
