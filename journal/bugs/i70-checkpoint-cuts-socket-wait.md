# I70: a checkpoint ended a thread's wait on a socket

- **Found by** independent testing of the fix of I1.
- **How it showed.** `read` and `recv` failed with `EINTR` under `SO_RCVTIMEO`, and `MSG_WAITALL` gave half of its bytes, with code 0.
- **Cause.** `SA_RESTART` covers neither, and the list of waits had no socket call.
- **Fix.** Such a call is made again until its limit is used up. libc's `recv` reads on after a part, unless a handler has run.
- **Test.** `tests/bugs/process/checkpoint-cuts-socket-wait.py`.
- **Cost.** The wait may last up to three times its limit.
- **Left,** from reading the code. A timed `connect`; and `MSG_WAITALL` with a limit, or by another call than `recv`, as under `_FORTIFY_SOURCE`.
