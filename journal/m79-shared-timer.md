# M79: a time does not replay if its function is also called a varying number of times

**How it shows.** A thread calls its own `timer()` until a helper is done, calls it once more, and sends that time. After one lost rank the job stopped as "not deterministic".

**Cause.** A reading is known by the place that reads the clock, and by its number there ([M8](m8-ordinary-python-and-timers.md)). All callers of one function share that place, as does all of a Python program.

Since the fix of [R111](r111-time-after-varying-polls.md), such a call amid polls may also change the times that other places read during those polls ([R352](r352-added-reading-takes-a-later-one.md)).

**Open.** No fix has been tried. The place would have to take in the callers, which means unwinding the stack at each reading.

**Tests.** `shared-timer-ends-job.py` and `timer-amid-polls-and-times.py` in `tests/bugs/process` are expected to fail.
