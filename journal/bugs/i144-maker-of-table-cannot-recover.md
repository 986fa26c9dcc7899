# I144: the maker of a removed segment cannot recover

- **Found by** independent testing of the fix of I4. No release had this.
- **How it shows.** A kill before the maker's next checkpoint stops the job.
- **Cause.** Its replay gets another segment than the one that a living rank has had.
- **Open.** Nothing says whether the maker has read the other's stores, which the new segment would lack.
- **Test.** `tests/bugs/process/maker-of-table-cannot-recover.py`, which is expected to fail.
