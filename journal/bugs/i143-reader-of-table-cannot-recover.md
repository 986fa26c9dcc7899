# I143: the reader of a shared table cannot recover

- **Found by** independent testing of the fix of I72. No release had this.
- **How it shows.** Its maker still has the table mapped for writing, and the name is removed. A kill of the reader stops the job.
- **Cause.** The reader has the machine's file, so it is not saved, and its replay cannot find that again.
- **Open.** Nothing says that the maker will store no more, and a copy gave wrong answers.
- **Test.** `tests/bugs/process/reader-of-table-cannot-recover.py`, which is expected to fail.
- **Narrowed.** Once no process can store to a removed table, its readers [are saved](i149-own-table-is-never-saved.md) (`reader-of-finished-table-is-never-saved.py`).
- **Rejected, untried.** Keeping the file for the replay, by a hidden link. That would read newer values in silence, as in [I4](i4-move-splits-shared-memory.md).
