# A140: a signal that was sent again killed the restarted job

- **Found by** independent testing of the fixes.
- **How it showed.** Code 138, where the set was older than the handler.
- **Cause.** The fix of A101 sent it at once.
- **Fix.** Agents hold such a signal until the rank catches it.
- **Test.** `tests/bugs/operations/auto-restart-carries-all-over.py`.
- **Cost.** None.
- **Left.** A rank that takes it by `sigwait`, with no handler, gets it only with the next of its kind.
  `auto-restart-withholds-awaited-signal.py` shows that, and is expected to fail.
