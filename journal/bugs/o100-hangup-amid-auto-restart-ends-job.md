# O100: a signal for the ranks ended an automatic restart

- **Found by** independent testing of the operator's tools.
- **How it showed.** `SIGHUP` or `SIGUSR1` killed the launcher while it checked its set.
- **Cause.** The `exec` had reset the handlers.
- **Fix.** Those and `SIGQUIT` are blocked across it, and held until the session begins.
- **Test.** `tests/bugs/operations/auto-restart-carries-all-over.py`.
- **Cost.** None.
