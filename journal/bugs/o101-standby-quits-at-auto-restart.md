# O101: a standby quit at an automatic restart

- **Found by** independent testing of the operator's tools.
- **How it showed.** It exited with 1 and no word, so the new job had no standby.
- **Cause.** It took the old number's end for the job's.
- **Fix.** It waits for a job with the same archive, and stands by for that.
- **Test.** `tests/bugs/operations/auto-restart-carries-all-over.py`.
- **Cost.** If the restart gives up, the standby exits ten minutes later.
