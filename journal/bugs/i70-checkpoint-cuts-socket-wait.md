# I70: a checkpoint ended a thread's wait on a socket

- **Found by** independent testing of the fix of I1.
- **How it showed.** `read` and `recv` failed with `EINTR` under `SO_RCVTIMEO`, and `MSG_WAITALL` gave half of its bytes, with code 0.
- **Cause.** `SA_RESTART` covers neither, and the list of waits had no socket call.
- **Fix.** Such a call is made again until its limit is used up, and so is `connect`. libc's sends, and its receives with `MSG_WAITALL`, go on after a part, unless a handler
  has run on that thread or the limit is over (`crates/intercept/src/sockets.rs`). A first fix covered only `recv`, and left ten of the test's 13 waits cut short.
- **Test.** `tests/bugs/process/checkpoint-cuts-socket-wait.py`.
- **Cost.** The wait may last up to three times its limit.
- **Left,** from reading the code. A transfer still ends after a part if it is made without libc, by `sendfile`, `sendmmsg` or `recvmmsg`, or with `MSG_PEEK`. Its count says so.
