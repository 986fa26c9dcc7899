# R401: a wrapper's second thread hung or starved the handover

- **Found by** looping the test of [R400](r400-wrappers-look-passes-for-raw.md), of which 2 runs in 22 hung. The case `busy` of `wrapper-hands-rank-over.py` has such a thread too.
- **How it showed.** A wrapper had a thread that polls for a file. Its replay never ended. If that thread never paused and the cores were crowded, even a first run could stop after 30 s.
- **Causes.**
  - The kernel gives the program's request to another thread while the first has that signal blocked or pending. In the first run, the polling thread had made calls while the first thread handed over.
    In the replay it ran the handler itself, and waited there for its own calls.
  - The position was read while another thread could be amid a file call, and a replay waits only between calls. This one was found by reading.
  - The runtime's lock is not fair. A thread that holds it is preempted as it wakes the agent, and takes it again as soon as it has let go.
- **Fix.** The record says whether the first thread has handed over, and then only that does so in a replay. The position is read under the lock of the files.
  While a request is served, threads pause for 1 ms before each file call or reading of a clock (`intercept/src/files/joining/wrapper.rs`).
- **Rejected.** Holding the other threads until the handover has ended: they may have locks that it needs. Letting only the first thread serve requests: it may have exited.
- **Cost.** A few milliseconds for each handover, and a byte in its record.
- **Test.** `tests/bugs/process/wrappers-thread-hangs-handover.py`. It hung in 3 of 3 runs before the fix. Without the pause, 9 of 24 runs took over 25 s, at eight to three cores.
- **Limit.** If a second thread has handed over at first, and a third does so in the replay, that could still hang. It has not been seen.
