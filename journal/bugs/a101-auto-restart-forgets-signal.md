# A101: an automatic restart forgot a signal

- **Found by** independent testing of the operator's tools.
- **How it showed.** The launcher got `SIGUSR1` after the last set. The restarted ranks ended without having had it, with code 0.
- **Cause.** The set was older than the signal.
- **Fix.** The launcher tells its successor when it has passed which signal on. That sends those after the set again, and names the earlier ones.
- **Test.** `tests/bugs/operations/auto-restart-carries-all-over.py`.
- **Cost.** None.
- **Left.** A signal that came between the ranks' snapshots and the set is only named. One that comes between the failed job's end and the `exec` is dropped.
  Two scripts that sent it while a slow rank delayed the set did not show this.
- **What is left shows** in `tests/bugs/operations/auto-restart-drops-last-signal.py`, which is expected to fail. It sends the signal just before the `exec`, which strace delays.
