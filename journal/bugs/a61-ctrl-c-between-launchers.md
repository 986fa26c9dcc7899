# A61: Ctrl-C amid an automatic restart killed the launcher, or was lost

- **Found by** CI, where the test of A23 failed now and then.
- **How it showed.** The launcher died of the signal, and did not exit with 130.
- **Cause.** It had no handler from its `exec` until the next session. A signal between the last session's end and the `exec` was dropped, and so was a SIGTERM.
- **First try.** The signal was blocked across the `exec`. That holds for one thread only. Another could take it, and be ended by the `exec` before its handler ran: 1 of 12 runs went on.
- **Fix.** Either signal prevents the restart. Before the `exec`, every other thread is ended by a SIGINT of the launcher's own, which cannot overtake a handler that it has begun.
  A signal that comes later stays pending, and ends the next launcher (`cli/src/stop_signals.rs`).
- **Not chosen.** To block it in all threads from the start would pass that mask on to commands and agents.
- **Test.** `tests/bugs/operations/ctrl-c-between-launchers.sh` sends each signal from within `execvp`, and slows other threads' handlers.
- **Cost.** A millisecond, or 5 s if a thread hangs on a mount.
