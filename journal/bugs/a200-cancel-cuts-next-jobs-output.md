# A200: cancelling a halted job cuts the next job's output short

- **Found by** independent testing of the fix for [A109](a109-woken-child-overwrites-next-job.md), which caused it.
- **How it shows.** A machine crashed while a child had an output open, and the job halted. It was run again, and the halted one cancelled meanwhile.
  The new job ended with code 0, and its file lacked what was written after the cancel. That went to the `.holdfast-fenced-` file that `cancel` named.
- **Cause.** Truncation keeps a file's identity, so the fence takes the new job's writer for the silent child.
- **Fix.** That part of A109's fix is undone: while any job runs in the pool, `cancel` of a job without a launcher only warns.
- **Test.** `tests/bugs/operations/cancel-cuts-next-jobs-output.py`.
- **Cost.** A109 stays open in that case, even if the running job has other files.
- **Left.** A next run outside the pool (`cancel-cuts-local-jobs-output.sh`, expected to fail). From reading the code: an old job that still has its launcher.
  The fence stays for these, since A109 overwrites the file with no notice and no copy.
