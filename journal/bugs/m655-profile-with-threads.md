# M655: a replay stops where a Python with threads writes its profile

**Open.** A job under `cProfile` that has any second thread is stopped as "not deterministic" if a replay writes or prints a profile again. Without a thread it replays.

**Cause.** Once there are threads, the interpreter's readings of the monotonic clock are recorded only if they come from the module `time` ([M8](m8-ordinary-python-and-timers.md)), since the others time waits.
The profiler calls the interpreter's function directly, so its readings pass for those.

**Not tried.** Recording every reading of a thread that is being profiled would let a varying number of waits shift the program's own timers ([M79](m79-shared-timer.md)), and so stop jobs that replay now.
Telling the profiler's readings apart takes the caller's caller, or the interpreter's private state.

**Test.** `tests/bugs/process/profile-stops-replay.py`, which is expected to fail.
