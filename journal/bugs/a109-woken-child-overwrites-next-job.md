# A109: a cancelled job's child overwrites the next job's file

- **Found by** independent testing of the operator's tools.
- **How it shows.** A machine was paused while a child had an output open. The job was cancelled and run again, to code 0. The child then woke, and wrote into the new file.
- **Cause.** A job's end fences only direct writes. Without an archive, the launcher does not hear which files children open.
- **Fix.** On a named pool the launcher hears of children's changes without an archive too, and records the files that they open or inherit (`files/src/service/child_outputs.rs`).
  At the job's end it asks their machines, or `cancel` does. Where one does not confirm the end, and no lease shows that the file has no writer, a copy takes the file's place.
  The old file is kept and named, since its writer may be another program.
- **Tests.** `tests/bugs/operations/woken-child-overwrites-next-job.py` and `woken-child-of-detached-job.sh`.
- **Cost.** Each change of a child's waits for the launcher, and stands still without one. Each file that it opens for writing takes one or two syncs. Not measured.
  On a network file system, a machine that has crashed amid a child costs a needless copy.
- **Not chosen.** To fence without asking would copy the outputs of every cancelled job, and part a shared log from its other writers.
- **Left.** Jobs with `--archive` (`woken-child-of-archived-job.sh`, expected to fail). In three trials a restart took such a copy, but none had a file that was open at the set, or appended to.
  A job without a launcher that is cancelled while another runs in the pool ([A200](a200-cancel-cuts-next-jobs-output.md)).
  From reading the code: `--protect none`; a job that ends with neither a launcher nor a `cancel` that has its records; a file that anybody but a child has renamed; and a call that was let go just before the pause.
