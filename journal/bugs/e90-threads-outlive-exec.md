# E90: a rank's other threads ran on beside the tool that it had executed

- **Found by** independent testing of the fix for [E46](e46-exec-drops-script.md).
- **How it showed.** One thread overwrote the tool's file, and a watchdog's `_exit` lost its output. The code was 0.
- **Cause.** The rank ran the tool as its child, and that ends no threads.
- **Fix.** The rank stops each other thread by a signal, after the fork and before the tool begins (`children/successor/other_threads.rs`).
  A thread that is amid a call of the library's may have a lock that the rank needs to end. Its return address is replaced, so it stops as that call returns.
- **Wrong at first.** Threads stopped only at their next file call, write or exit. Until then they stored into shared mappings, and could crash the rank.
- **Rejected.** Making the shared mappings private would leave sockets and calls without libc.
- **Tests.** `threads-outlive-exec.py`, `thread-aborts-after-exec.py` and `thread-stores-after-exec.py` in `tests/bugs/process`.
