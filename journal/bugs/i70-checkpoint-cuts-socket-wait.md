# I70: a checkpoint ended a thread's wait on a socket

- **Found by** independent testing of the fix of I1.
- **How it showed.** `read` and `recv` failed with `EINTR` under `SO_RCVTIMEO`, and `MSG_WAITALL` gave half of its bytes, with code 0.
- **Cause.** `SA_RESTART` covers neither, and the list of waits had no socket call.
- **Fix.** Such a call is made again until its limit is used up, and so is `connect`. libc's sends, and its receives with `MSG_WAITALL`, go on after a part, unless a handler
  has run on that thread or the limit is over (`crates/intercept/src/sockets.rs`). A first fix covered only `recv`, and left ten of the test's 13 waits cut short.
- **Test.** `tests/bugs/process/checkpoint-cuts-socket-wait.py`.
- **Cost.** The wait may last up to three times its limit.
- **Third fix.** `sendfile` goes on, and a peek begins again, if a stop has come amid the call. A blocking `sendmmsg` or `recvmmsg` is made a message at a time, since by Linux's source an interrupted
  batch leaves an error for the next call. That costs a few system calls a message. All eight transfers of `checkpoint-cuts-socket-transfer.py` were cut before, by a checkpoint and by a pause.
- **Fourth fix.** A transfer by the program's own instruction, or by libc's `syscall`, still ended after a part. The handler now learns the call by a [trace](../tracer.md#a-checkpoint-traces-threads-for-a-moment), and makes the rest (`image/src/threads/transfers.rs`).
  The rest of a batch, a peek or a receive with control data would not be what the whole is, so these stop the job. So does a call that may have been a transfer, where tracing is refused.
  The tests are `checkpoint-cuts-send-without-libc.py` and `checkpoint-cuts-raw-transfers.py`.
