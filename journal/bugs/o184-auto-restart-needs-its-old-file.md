# O184: An automatic restart failed once Holdfast had been installed again

- **Found by** independent testing of the operator's tools.
- **How it showed.** `bin/holdfast` was replaced by the same bytes during a job. At a failed replay the job was ended, and the launcher exited with 1: `cannot run holdfast restart; run it yourself: No such file or directory`.
- **Cause.** `AutoRestart::follow` (`cli/src/auto_restart.rs`) executes `current_exe()`, which then ends in ` (deleted)`.
- **Fix.** The launcher takes that word off its path.
- **Test.** `tests/bugs/operations/auto-restart-needs-its-old-file.py`.
