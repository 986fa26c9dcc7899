# M79: a time does not replay if its function is also called a varying number of times

**How it shows.** A thread calls its own `timer()` until a helper is done, calls it once more, and sends that time. After one lost rank the job stopped as "not deterministic".

**Cause.** A reading is known by the place that reads the clock, and by its number there ([M8](m8-ordinary-python-and-timers.md)). All callers of one function share that place, as does all of a Python program.

**Open.** No fix has been tried. The place would have to take in the callers, which means unwinding the stack at each reading.

**Test.** `tests/bugs/process/shared-timer-ends-job.py` is expected to fail.
