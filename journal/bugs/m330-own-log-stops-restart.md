# M330: the launcher's own log stopped a restart

**How it showed.** A job had only run `uname`, but `restart` asked for `--force`, since a child "may have changed" the file in the job's directory to which the launcher's stdout, stderr or events went.

**Cause.** The fix of [M12](m12-children.md) takes any change that the undo log lacks for a child's.

**Fix.** Each launcher notes in the undo folder which files of that directory it has open for writing as it begins. A restart passes over those, and over its own (`launcher/src/undo_folder.rs`).

**Test.** `tests/bugs/process/own-log-stops-restart.py`.

**Cost.** One more small file there. A child that appends to such a log by name does so again, as stderr is printed again. A log that another program writes, such as `tee`, still needs `--force`.

**Attacked** by reading only. Nothing was found beyond that cost.
