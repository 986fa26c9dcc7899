# A101: an automatic restart forgot a signal

- **Found by** independent testing of the operator's tools.
- **How it showed.** The launcher got `SIGUSR1` after the last set. The restarted ranks ended without having had it, with code 0.
- **Cause.** The set was older than the signal.
- **First fix.** The launcher told its successor when it had passed which signal on, and that sent those after the set again. But a set has no one moment,
  so a signal between a rank's snapshot and the set could only be named.
- **Fix.** The successor inherits the stamps, which count the signals. Each rank's image has its own count, so it gets exactly those that it lacks.
  A signal that comes after the session is collected, and made pending again just before the `exec`.
- **Tests.** `auto-restart-carries-all-over.py` and `auto-restart-drops-last-signal.py` in `tests/bugs/operations`.
- **Cost.** None.
