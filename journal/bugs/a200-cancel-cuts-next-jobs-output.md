# A200: cancelling a halted job cuts the next job's output short

- **Found by** independent testing of the fix for [A109](a109-woken-child-overwrites-next-job.md), which caused it.
- **How it shows.** A machine crashed while a child had an output open, and the job halted. It was run again, and the halted one cancelled meanwhile.
  The new job ended with code 0, and its file lacked what was written after the cancel. That went to the `.holdfast-fenced-` file that `cancel` named.
- **Cause.** Truncation keeps a file's identity, so the fence takes the new job's writer for the silent child.
- **Test.** `tests/bugs/operations/cancel-cuts-next-jobs-output.py`, expected to fail.
- **Open.** Untested idea: `cancel` only warns while another job runs in the pool. Without any fence, A109 would overwrite the file with no notice and no copy.
