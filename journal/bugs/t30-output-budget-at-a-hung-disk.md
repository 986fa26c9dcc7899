# T30: a launcher's hung disk voided the output budget

- **Found by** independent testing of the fix of [L842](l842-slow-sync-silences-launcher.md), which caused it. It was never released.
- **How it showed.** A rank printed on at 20 times `--output-budget`.
- **Cause.** The budget applied only to a launcher that is silent, or says that nobody reads.
- **Fix.** It also applies once the pool says that the launcher waits for its storage.
- **Test.** `tests/bugs/process/hung-launcher-voids-output-budget.py`.
- **Cost.** None.
