# I140: a failed `shm_open` ended a replay

- **Found by** independent testing of the fix of I72. No release had this.
- **How it showed.** A rank made its segment or else opened it. One kill ended the job as not deterministic.
- **Cause.** Each call was told to the launcher, and their number is not recorded.
- **Fix.** Only a success is told.
- **Test.** `tests/bugs/process/failed-shm-open-ends-replay.py`.
