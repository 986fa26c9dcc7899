# A40: a second `restart` refused the job's own output

- **Found by** independent testing of the fixes.
- **How it showed.** It called the file replaced.
- **Cause.** The first restart had put back a copy, and [the check](a18-restart-mixes-two-versions-of-open-input.md) compared that copy's size and time before the rollback.
- **Fix.** It compares those after the rollback.
- **Test.** `tests/bugs/operations/second-restart-refuses-own-output.py`.
- **Cost.** None.
