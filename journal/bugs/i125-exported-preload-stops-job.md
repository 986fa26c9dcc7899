# I125: a script that exports a tool's `LD_PRELOAD` stops the job

- **Found by** a review of what [the journal](../tools.md) admits.
- **How it shows.** The script's next command, such as `mkdir`, takes the rank's place, and the code is 1.
- **Cause.** A process passes for the program if any of its libraries needs MPI, and the tool does.
- **Rejected, untried.** Leaving preloaded libraries out of that: a program that loads MPI only later would no longer be known by its tool.
- **Open.** `tests/bugs/process/exported-preload-stops-job.py` is expected to fail.
