# A200: cancelling a halted job cuts the next job's output short

- **Found by** independent testing of the fix for [A109](a109-woken-child-overwrites-next-job.md), which caused it.
- **How it shows.** A machine crashed while a child had an output open, and the job halted. It was run again, and the halted one cancelled meanwhile.
  The new job ended with code 0, and its file lacked what was written after the cancel. That went to the `.holdfast-fenced-` file that `cancel` named.
- **Cause.** Truncation keeps a file's identity, so the fence takes the new job's writer for the silent child.
- **Fix.** A cancelled or failed job copies nothing. [The next job does](../silent-writers.md), before it writes the file.
- **Tests.** `tests/bugs/operations/cancel-cuts-next-jobs-output.py` and `cancel-cuts-local-jobs-output.sh`.
