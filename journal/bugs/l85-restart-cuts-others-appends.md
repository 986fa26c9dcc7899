# L85: `restart` cut back and removed files that a command had only named

**How it showed.** A script had `>> file` in a branch that was not taken, in a string, or in a comment at the end of a line. A restart dropped what other programs had added to that file, or removed it, and exited with 0.
So it did with a log that others had appended to after the command, and with a file that the command had renamed and then appended to.

**Cause.** The fix of [L40](l40-restart-repeats-commands.md) noted each such file's size or absence before the command ran, and a restart returned to that whatever had happened.

**Fix.** Only files that a command really opens are logged now. When it has ended, a note has the size at which it left each, and the first bytes that it added (`files/src/service/undo/notes.rs`).
A restart cuts the file only if those are still there and nothing follows. Otherwise it leaves the file alone, and names the command as before.

**Test.** `tests/bugs/process/restart-cuts-others-appends.py`. Since a command's renames are undone too, it expects the renamed file under its old name, with its old bytes.

**Cost.** One more sync for each command that appends. Appends that others have since added to are doubled, and the job then ends with 1.

**Limits.** What another program appends to such a file *while* the command runs cannot be told from the command's own bytes, and goes with them. So do later bytes, if the launcher did not see the command end.
