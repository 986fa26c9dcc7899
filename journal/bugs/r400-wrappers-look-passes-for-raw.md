# R400: a wrapper's look at a file stopped a replay during the handover

- **Found by** a test that failed once in CI: the case `file` of `tests/bugs/process/wrapper-hands-rank-over.py`.
- **How it showed.** A wrapper polled for a file that its program makes. The replay stopped with "reads … by a system call without libc".
- **Cause.** The supervisor asked several times for each call which process is the rank. A wrapper that has resigned is still that until the program has joined, and its calls are no longer marked.
  So the first answer made the look one of the rank's own, at a changed file. Such a call passes if the library has made it, but that exemption asked again, and the program had joined in between.
- **Fix.** The supervisor asks once, as it takes a call up (`files/src/service/rank_supervisor.rs`). That also holds for changes, and for a call of another thread of a program that is joining.
- **Cost.** None.
- **Test.** `tests/bugs/process/wrappers-look-passes-for-raw.py`, whose long path widens the window. It failed with that message in 7 of 22 runs before the fix.
