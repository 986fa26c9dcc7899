# L85: `restart` cut back and removed files that a command had only named

**How it showed.** A script had `>> file` in a branch that was not taken, in a string, or in a comment at the end of a line. A restart dropped what other programs had added to that file, or removed it, and exited with 0.
So it did with a log that others had appended to after the command, and with a file that the command had renamed and then appended to.

**Cause.** The fix of [L40](l40-restart-repeats-commands.md) noted each such file's size or absence before the command ran, and a restart returned to that whatever had happened.

**Fix.** The record is made when the command ends, and only of a file that is new, or is the same one and has grown (`files/src/service/undo/appends.rs`). It has both sizes and the first bytes that were added.
A restart cuts the file only if those are still there and nothing follows. Otherwise it leaves the file alone, and names the command as before.

**Test.** `tests/bugs/process/restart-cuts-others-appends.py`.

**Cost.** A new kind of record, synced for each command and file. The appends of a command that the launcher's loss interrupts, or that others have since added to, are doubled.

**Limits.** What another program appends to such a file *while* the command runs cannot be told from the command's own bytes, and goes with them if nothing was added later.
Where a file system keeps no times of birth, an older file that the command renames to such a name counts as new.
