# M771: the order in which a child's pipes ended stopped a replay of Python

**How it showed.** The script of [M51](m51-unrecorded-children.md) failed in one run of 25: the replay was "not deterministic" at a clock reading.

**Cause.** A child that is watched by `epoll` runs again, and its two pipes may end in either order. A loop's variable kept the last one open, so the other was closed sooner.
Python reads the clock for each lock that it takes, as in closing a file. Without threads those readings were recorded, and their number had to repeat.

**Fix.** Once a Python that has started a child uses `epoll`, they are not recorded, just as [with threads](m8-ordinary-python-and-timers.md) (`let_waits_vary` in `intercept/src/python.rs`). The program never sees them.
What it asks of the module `time` is recorded as before.

**Test.** `tests/bugs/process/order-of-pipes-stops-replay.py`.

**Cost.** None.

**What remains.** The same count may vary with children that run again for [other reasons](../../docs/children.md#child-processes). No program has shown that.

**Attacked** with four programs that print and send times, each through two kills, with and without checkpoints. `subprocess.run` with timeouts beside `asyncio` and timed waits, a child under `epoll`, and `epoll` before the first child all held.
With `asyncio`'s subprocesses, `time.time()` held too. But a replay stopped the job with code 1 if `time.monotonic()` and the like were sent, as it did before this fix: the event loop reads that clock a varying number of times ([M79](m79-shared-timer.md)).
