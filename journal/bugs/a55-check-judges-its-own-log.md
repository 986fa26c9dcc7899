# A55: `check` compared its own log

- **Found by** independent testing of the operator's tools.
- **How it showed.** With `> check.log 2>&1` in the directory, a safe program got "Cannot tell".
- **Cause.** Each run's copy had a longer log.
- **Fix.** The command's stdout and stderr are left out of the copies.
- **Test.** `tests/bugs/operations/check-judges-its-own-log.py`.
- **Cost.** None.
