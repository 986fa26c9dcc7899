# M79: a time does not replay if its function is also called a varying number of times

**How it shows.** A thread calls its own `timer()` until a helper is done, calls it once more, and sends that time. After one lost rank the job stopped as "not deterministic".

**Cause.** A reading is known by the place that reads the clock, and by its number there ([M8](m8-ordinary-python-and-timers.md)). All callers of one function share that place, as does all of a Python program.

Since the fix of [R111](r111-time-after-varying-polls.md), such a call amid polls may also change the times that other places read during those polls ([R352](r352-added-reading-takes-a-later-one.md)).

**Tried and undone.** The place took in the last 12 callers, from libgcc's unwinder, or in Python the last 12 lines. The first reading of callers that had none on record was the next recorded one of the same call.
The first three scripts below passed, and a reading took twice as long.

**Attacked** with C++ exceptions, `dlopen`, OpenMP tasks, Fortran, and Python's pools, generators, `asyncio`, `logging` and `tqdm`, which held. But two programs that had worked no longer did:
the unwinder crashed in a coroutine ([M560](m560-clock-in-coroutine.md)), and timed work that timing shares out between two callers did not replay ([M561](m561-timed-work-split-between-callers.md)).

**Open.** No rule for a single replay serves both that program and this one. Say the first run read the clock three times for caller A and then for B, and the replay comes to B after two.
If A was a wait, B must have its own reading; if A and B share a fixed amount of work, it must have A's third. Only the message that follows tells which.
A fix would have to replay again by the other rule once the replay check has failed.

**Tests.** `shared-timer-ends-job.py`, `python-timer-in-wait.py`, `timer-amid-polls-and-times.py` and `timer-has-new-callers.py` in `tests/bugs/process` are expected to fail.
