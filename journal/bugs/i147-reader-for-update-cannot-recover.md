# I147: a reader that opened for update was never saved

- **Found by** independent testing of the fix of I72. No release had this.
- **How it showed.** Its maker had unmapped the table. The reader was not saved again, and a kill stopped the job.
- **Cause.** The reader's own handles at the launcher barred the lease.
- **Fix.** The note of stores is dropped at the first lease that is granted.
- **Test.** `tests/bugs/process/reader-for-update-cannot-recover.py`.
