# M79: a time did not replay if its function was also called a varying number of times

**How it showed.** A thread calls its own `timer()` until a helper is done, calls it once more, and sends that time. After one lost rank the job stopped as "not deterministic".

**Cause.** A reading is known by the place that reads the clock, and by its number there ([M8](m8-ordinary-python-and-timers.md)). All callers of one function shared that place, as did all of a Python program.
Since the fix of [R111](r111-time-after-varying-polls.md), such a call amid polls could also change the times that other places read during those polls ([R352](r352-added-reading-takes-a-later-one.md)).

**Fix.** The place takes in the last 12 callers, as far as libc (`intercept/src/callers.rs`). The unwinder is asked only for a stack that has not been seen. In Python they are the last 12 lines
(`intercept/src/python_lines.rs`), since the interpreter's own stack changes as it specialises a call.

A function that times itself replayed before even if timing decided who called it, and must still. So the first reading of callers that have none on record is the next one that is, if that is of the same call of the clock
(`rank/src/unnumbered/places.rs`).

**Tests.** `shared-timer-ends-job.py`, `python-timer-in-wait.py` and `timer-amid-polls-and-times.py` in `tests/bugs/process`; and `timed-work-has-other-caller.py`, which passed before too.
By hand, with up to five kills in each job, with and without checkpoints: C++ at `-O0` and `-O2` with timers in a signal handler, a coroutine, a recursion with `alloca`, a `catch` and a callback of `qsort`;
and mpi4py with `MPI.Wtime`, `time`, `datetime`, `logging`, generators and coroutines. Each of those jobs was stopped before, and none after.

**Cost.** In a program with threads, a reading in a tight loop took 475 ns for 214, and one of Python's 1.2 µs for 0.45. A record takes up to three more bytes.

**What remains.** That last rule cannot tell callers that a replay has added from ones that stand for others. Two that are added take two recorded times, of which the first is then raised
(`timer-has-new-callers.py`, expected to fail). Up to the second call, that program and `timed-work-has-other-caller.py` look the same, so the one that replayed before was kept.
Readings still share a place if they differ only beyond the twelfth caller, within one line of Python, or in code that Python calls without its global lock.
