# R403: `planted-links.py` read its job's output too early

- **Found by** running the scripts on crowded cores, where it failed in one of two runs with "the job did not run".
- **Cause.** The test was wrong. It demanded the line of the command that plants the links as soon as any set was archived, and the first set may come before that.
- **Fix.** It waits for that line, and then for a later set. So a set now also follows the planting, as the test means.
- **Cost.** About a second for each of its two users.
- **Test.** `tests/bugs/security/planted-links.py`.
