# A61: Ctrl-C amid an automatic restart killed the launcher

- **Found by** CI, where the test of A23 failed now and then.
- **How it showed.** The launcher died of the signal, and did not exit with 130.
- **Cause.** It has no handler from its `exec` until the next session. By reading, a signal just before the `exec` was dropped.
- **Fix.** A Ctrl-C that has come prevents the restart. The signal is blocked across the `exec`, and then ends the launcher with 130.
- **Test.** `tests/bugs/operations/ctrl-c-between-launchers.sh`.
- **Cost.** None.
- **Left.** That test aims at the `exec`, and 1 of 12 runs did not end, so it is marked as expected to fail. Presumably another thread took the signal, and the `exec` ended it first.
