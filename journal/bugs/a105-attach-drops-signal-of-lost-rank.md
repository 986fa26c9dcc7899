# A105: `attach` dropped a signal for lost ranks

- **Found by** independent testing of the operator's tools.
- **How it showed.** Four ranks got `SIGUSR1`, and the two that were waiting for a machine never did.
- **Cause.** Only the launcher's memory had the stamps that it repeats to the machines.
- **Fix.** They are among the job's records too.
- **Test.** `tests/bugs/operations/attach-drops-signal-of-lost-rank.py`.
- **Cost.** A sync after each signal has been passed on.
