# I71: a pause ended waits

- **Found by** independent testing of the fix of I1.
- **How it showed.** After `suspend` and `resume`, `sigtimedwait`, `epoll_wait`, `semop`, `io_getevents` and timed socket calls failed with `EINTR`, and the code was 0.
- **Cause.** A pause is `SIGSTOP`, after which Linux fails these calls.
- **Fix.** Before `SIGCONT`, the agent reads which call each stopped thread of a rank and its children is in, and sends those the signal of a snapshot (`agent/src/paused_waits.rs`).
  So one handler and one table resume a wait after a checkpoint and after a pause, with libc or without. The wait does fail if one of the program's handlers is due.
- **Tried first.** Repeating three of libc's functions. That stays for a `SIGSTOP` that is not the agent's, such as a scheduler's.
- **Test.** `tests/bugs/process/pause-cuts-waits.py`, of whose 19 waits that first fix left 16 cut short.
- **Cost.** The end of a pause reads three small files for each thread, and waits up to 0.2 s for threads that have yet to stop. Without libc, a limit may count anew from there.
