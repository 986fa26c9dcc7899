# A140: a signal that was sent again killed the restarted job

- **Found by** independent testing of the fixes.
- **How it showed.** Code 138, where the set was older than the handler.
- **Cause.** The fix of A101 sent it at once.
- **Fix.** The rank holds such a signal until it catches, ignores or blocks it.
- **Tests.** `auto-restart-carries-all-over.py`, `auto-restart-withholds-awaited-signal.py` and `auto-restart-aborts-before-handler.py` in `tests/bugs/operations`.
- **Cost.** Two system calls at each send, wait or clock reading while a signal is held so.
- **Not taken.** The agent first decided, by `/proc/PID/status`, and so missed `sigwait`. That file cannot tell: the library blocks all signals at times, and the kernel unblocks one that is awaited.
