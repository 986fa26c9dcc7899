# E90: a rank's other threads ran on beside the tool that it had executed

- **Found by** independent testing of the fix for [E46](e46-exec-drops-script.md).
- **How it showed.** One thread overwrote the tool's file, and a watchdog's `_exit` lost its output. The code was 0.
- **Cause.** The rank ran the tool as its child, and that ends no threads.
- **Fix.** From then on, each other thread stops for good at its next file call, write, command, `kill`, `exec` or exit.
- **Test.** `tests/bugs/process/threads-outlive-exec.py`.
- **Cost.** One atomic load for each of those calls.
- **Rejected.** A signal would stop the threads at once, but one may have a lock that the rank needs to end.
- **A thread that crashes** or calls `abort` is stopped by a handler (`thread-aborts-after-exec.py`).
- **Still open.** Until then a thread still computes and writes to mappings, and one that overflows its stack ends the rank. A call that is under way is completed.
- **What is left shows** in `tests/bugs/process/thread-stores-after-exec.py`, which is expected to fail. The tool sees a counter in shared memory rise.
