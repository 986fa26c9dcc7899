# L111: `restart` removes a file that others have made under a name which the job failed to make

**How it shows.** A command's `ln missing out` fails, and the user makes `out` after the job has stopped. `restart` removes it.

**Cause.** The undo log notes that a name is free before the call, and does not learn a command's result.

**Open.** A look at the name when the command ends would not do: the job may have made it and moved it away, and the rollback then needs that record. No fix has been tried.

**Test.** `tests/bugs/process/restart-removes-later-file.sh` is expected to fail.
