# I17: a restore dropped a blocked `SIGTERM` that the rank had sent itself

- **Found by** independent testing of the core.
- **How it showed.** The signal was no longer pending.
- **Cause.** `NOT_KEPT` took each `SIGTERM` and `SIGHUP` for a machine's shutdown.
- **Fix.** `kill` and `raise` note a blocked signal to the rank itself, and a snapshot keeps that. One that the rank has caught from outside before is still dropped, since its handler may be passing on a shutdown.
- **Test.** `tests/bugs/process/restore-drops-own-sigterm.py`.
- **Rejected.** Reading the sender from the pending signal: the library itself sends a deferred one again.
- **Left.** `pthread_kill` and `sigqueue` note nothing.
