# A109: a cancelled job's child overwrites the next job's file

- **Found by** independent testing of the operator's tools.
- **How it shows.** A machine was paused while a child had an output open. The job was cancelled and run again, to code 0. The child then woke, and wrote into the new file.
- **Cause.** Nothing took the child's descriptor from it, and the launcher did not hear which files children open.
- **Fix.** The job lists those files, and the next job puts a copy in a file's place before it writes that, or stops. [The note on that rule](../silent-writers.md) has the earlier fix, and the limits.
- **Tests.** In `tests/bugs/operations`: `woken-child-overwrites-next-job.py`, `woken-child-and-each-next-writer.py`, `woken-daemon-empties-next-jobs-file.py` and `woken-child-of-*.sh`.
- **Cost.** On a named pool, each change of a child's waits for the launcher, and stands still without one. Each file that it opens for writing takes one or two syncs. Not measured.
  On a network file system, a machine that has crashed amid a child costs a needless copy.
- **Appends.** For a while a job that ended with 0 spared the files that its children had only appended to, since others may append there too. A woken child could then add to a result that had passed as good.
  Those are now copied like the rest, and the job ends with 1 where no copy is possible (`tests/bugs/process/woken-child-appends-to-result.py`).
