# A109: a cancelled job's child overwrites the next job's file

- **Found by** independent testing of the operator's tools.
- **How it shows.** A machine was paused while a child had an output open. The job was cancelled and run again, to code 0. The child then woke, and wrote into the new file.
- **Cause,** from reading the code. A job's end fences only direct writes. Without an archive, the launcher does not hear which files children open.
- **Open.** The fence of [A104](a104-restart-beside-old-jobs-child.md) needs that record, for which each such open would wait for the launcher. `tests/bugs/operations/woken-child-overwrites-next-job.py` is expected to fail.
