# K2: copies were handed on without the job's description and program

- **Found by** independent testing of saved work and membership.
- **How it showed.** After `rebuild`, newcomers had every checkpoint, and no rank started.
- **Cause.** Only members were given peers to fetch staged files from, and a fetch that failed was not repeated until a rank came.
- **Fix.** Every machine has peers, first those that it hears to have copies. It fetches until it has all the files, fit to run them or not.
  A parcel counts as stored only once those are on the same disk (`agent/src/job/staged.rs`). If no machine gives them, the copy is dropped
  and goes to another. A rank that waits 8 s for them has its job say `paused`, and why.
- **Tests.** `handed-on-job-has-no-description.py`, `saved-without-the-program.py` and `wait-for-description-is-told.py` in `tests/bugs/operations`.
- **Cost.** A thread for each job whose files a machine lacks. A disk without room for the staged files holds no checkpoints.
- **Left.** A rank that has no checkpoint yet has no parcel, so its determinants count before the files have come. The simulator has no staged files.
