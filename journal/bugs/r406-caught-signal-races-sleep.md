# R406: `caught-signal-ends-job.py` signalled a process that was gone

- **Found by** running the scripts on crowded cores, where it failed in one of nine runs with `ProcessLookupError`.
- **Cause.** The test was wrong. It counted a move as the rank's replacement, and left a restore 0.5 s.
- **Fix.** It waits for the new process, and begins again on a new pool if that has left before the signal. [The note on the suite's queue](../test-queue.md) has the wrong guess.
- **Test.** `tests/bugs/operations/caught-signal-ends-job.py`.
