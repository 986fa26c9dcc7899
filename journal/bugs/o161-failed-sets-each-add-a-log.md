# O161: each set that fails adds an undo log

- **Found by** the fix of [Q12](q12-failing-sets-fill-jobs-disk.md), which leaves this case.
- **How it shows.** The store answers, but sets fail. A file that the job rewrites is then copied once for each, until the disk is full and the job pauses.
- **Cause.** A failed set's log is on the way back to the last sound set, and only a new set deletes logs.
- **Open.** The log would have to be merged into the one before, without the blocks that both have. That has not been tried.
- **Test.** `tests/bugs/operations/failed-sets-each-add-a-log.py`, which is expected to fail.
