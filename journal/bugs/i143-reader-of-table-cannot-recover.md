# I143: the reader of a shared table cannot recover

- **Found by** independent testing of the fix of I72. No release had this.
- **How it shows.** Its maker still has the table mapped for writing, and the name is removed. A kill of the reader stops the job.
- **Cause.** The reader has the machine's file, so it is not saved, and its replay cannot find that again.
- **Open.** Nothing says that the maker will store no more, and a copy gave wrong answers.
- **Test.** `tests/bugs/process/reader-of-table-cannot-recover.py`, which is expected to fail.
