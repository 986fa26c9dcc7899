# I141: a rank's old process passed for a sharer

- **Found by** independent testing of the fix of I4. No release had this.
- **How it showed.** A rank with a private segment replayed on the computer of its stopped machine, and the job halted.
- **Cause.** The old process still had its lock.
- **Fix.** Each rank locks a byte of its own, and passes that over.
- **Test.** `tests/bugs/process/own-old-process-passes-for-sharer.py`.
