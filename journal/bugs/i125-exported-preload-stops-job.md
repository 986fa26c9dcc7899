# I125: a script that exports a tool's `LD_PRELOAD` stops the job

- **Found by** a review of what [the journal](../tools.md) admits.
- **How it shows.** The script's next command, such as `mkdir`, takes the rank's place, and the code is 1.
- **Cause.** A process passes for the program if any of its libraries needs MPI, and the tool does.
- **Fix.** Libraries that only `LD_PRELOAD` has brought do not count (`crates/intercept/src/preloading.rs`).
- **Test.** `tests/bugs/process/exported-preload-stops-job.py`.
- **Cost.** A program that loads MPI only later is no longer known by its tool. It joins as it would without one.
