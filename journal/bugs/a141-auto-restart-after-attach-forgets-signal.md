# A141: an automatic restart after `attach` forgot a signal

- **Found by** independent testing of the fixes.
- **How it showed.** No rank had had it, with code 0.
- **Cause.** Only the first launcher's memory had its time.
- **Fix.** That is among the job's records, beside the stamps.
- **Test.** `tests/bugs/operations/auto-restart-after-attach-forgets-signal.py`.
- **Cost.** None.
