# K2: copies were handed on without the job's description and program

- **Found by** independent testing of saved work and membership.
- **How it showed.** After `rebuild`, newcomers had every checkpoint, and no rank started.
- **Cause.** Only members were given peers to fetch staged files from, and a fetch that failed was not repeated until a rank came.
- **Fix.** Every machine has peers, first those that it hears to have copies. It fetches until it has all the files, fit to run them or not.
- **Test.** `tests/bugs/operations/handed-on-job-has-no-description.py`.
- **Cost.** A thread for each job whose files a machine lacks.
- **Left.** The files travel beside a copy, which counts before they have come. The simulator has no staged files.
