# O180: --auto-restart ended a job for an archive that it could no longer use

- **Found by** independent testing of the operator's tools.
- **How it showed.** A job's sets became useless after the first was archived: the program swapped two folders, or the undo folder or the archive was removed. A rank's machine and both holders were then away for longer than `--wait-for-copies`. The launcher ended the job, which deletes its checkpoints, and the restart failed with code 1. The machines came back with sound copies, to no use. After the swap the launcher had itself said that no restart was possible, and it deleted the undo folder too.
- **Cause.** `GivingUp::can_restart` (`protocol/src/launcher/giving_up.rs`) is set by `Mail::Restartable` and never cleared. `Publisher::offer_restart` (`launcher/src/publisher.rs`) runs only between sets.
- **Fix.** While a rank lacks every copy, the launcher looks each second whether the archive is still the job's, and has a set to which the undo log leads. The wait counts only while it does. So a job whose store is down goes on waiting too.
  A `--wait-for-copies` that the user gives still ends the job when it is over, with or without an archive, as promised. So the test waits out the default minute.
- **Test.** `tests/bugs/operations/auto-restart-gives-up-for-no-archive.py`.
