# L110: `restart` took back the user's edits to a file whose mode or time a command had set

**How it showed.** A job ran `chmod +x run.sh`, and its user then mended that script. `restart` cut it to its old size and ended with 0. After `touch log` it removed another program's lines.

**Cause.** A mode was logged together with the size. `touch` opens its file for writing, and the new time was taken for a write.

**Fix.** A `chmod` by name, of a command or a rank, has a record of the mode alone. A file that is opened as `touch` does is compared by checksum when the command ends.
If it is the same, only its time goes back, and only if nobody has changed it since.

**Test.** `tests/bugs/process/restart-keeps-users-edits.py`.

**Cost.** An old file that is touched is read twice more. The log's format changed.

**Attacked** with 150 random series of `chmod`, `touch`, writes, links and renames, by commands and by the rank, as root and without privileges. After `restart` all names, contents and modes were the old ones.
So were the times, but for files that a command had appended to, which have the time at which they were cut back.
