# O102: an upgrade refused the folder of a job that has just ended

- **Found by** independent testing of the operator's tools.
- **How it shows.** Agents of 36260a08 were killed right after their job's end, and new ones refused their folders. Nothing was harmed.
- **Cause,** from reading the code. The history that they judge by is written up to a second late.
- **Fix.** Every upgrade now [begins a new era](../formats.md#format-8), so a folder is refused only if it still has the job's files. A job with neither an end nor files makes that era wait for all machines.
- **Test.** `tests/bugs/operations/upgrade-refuses-ended-job.py`.
