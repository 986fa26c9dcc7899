# I73: a rank's own semaphores barred its checkpoints

- **Found by** independent testing of the fix of I4. No release had this.
- **How it showed.** A rank was never saved once a semaphore's name had outlasted a checkpoint, or it had made more than 16.
- **Cause.** That fix took both for shared, for good.
- **Fix.** Each snapshot looks for another opener's lock, and the limit is 1,024.
- **Test.** `tests/bugs/process/own-semaphores-bar-checkpoints.py`.
- **Cost.** A rank that is moved before another first opens its semaphore leaves the name behind, as stderr says.
