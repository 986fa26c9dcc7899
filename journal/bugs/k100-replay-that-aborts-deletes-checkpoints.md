# K100: a replay that aborted ended its job

- **Found by** independent testing of the core.
- **How it showed.** A replay called `MPI_Abort` or `exit`, or got a longer message, at a step that the first run had passed. The job ended with the program's code, and its checkpoints were deleted.
- **Cause.** Only a rank that ended well was checked for having written all that its receivers have.
- **Fix.** An abort of the program's own before that point is a difference (`local_rank/failure.rs`). It is tried again, and then [halts the job](t4-differing-replay-gets-one-try.md).
- **Test.** `tests/bugs/operations/replay-that-aborts-deletes-checkpoints.py`. The simulator's programs do not abort.
- **Cost.** If a rank with threads aborts, is lost before that is published, and aborts sooner in its replay, the job is called not deterministic.
- **Left.** A sender that was lost too does not try again, so its longer message stays. Three crashes by a signal at such a point still end the job.
