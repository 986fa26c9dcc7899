# L120: `restart` destroyed files and edits from after the job's end

**How it showed.** As [L111](l111-restart-removes-later-file.md) and [L110](l110-restart-undoes-users-edits.md), if the command was still running when the job stopped, or the job had freed the name by a rename or after a later set.
An edit to any file that the job had changed was lost too. And a file under the first name of a rename kept that from being undone, with code 0.

**Cause.** The log tells how a file was, and not who has made it what it is.

**Fix.** The launcher notes the time of the job's last change, as that of an empty file beside the log. Before `restart` changes anything, it copies each file or link that it would remove, cut or overwrite
and whose status has changed since, and names the copy (`files/src/service/undo/later.rs`). In a copied directory the time of modification decides. The files then go back as ever, and one that is in a rename's way goes.
A launcher that stops in order also kills its commands first, and waits for their ends, so that what they have left free or unwritten stays the user's.

**Tests.** In `tests/bugs/process`: `restart-copies-later-edits.py` and `restart-removes-file-amid-command.sh`.

**Cost.** Only with `--archive`: two `futimens` for each request that changes a file. A stop waits up to 2 s for a command that has left its process group.
There may be needless copies: of a command's files if the launcher was killed amid it, after a power cut, or in a directory that was copied without its times. A restart that lacks the room for them stops.

**Edits while the job runs** passed for the job's, since it changed other files later. So each log has the time of modification with which the job left each file (`undo/stamps.rs`).
A file is copied if it had another at the job's next change or at the restart, or has no stamp. That costs two `statx` and two unsynced writes for each request that changes a file.
The test is `tests/bugs/operations/restart-copies-edits-amid-the-run.py`.

**Limits.** An edit passes for the job's while a command, a child or a direct write has the same file, or within one tick of the file system's clock. What wrapper scripts do is not undone.

**Attacked.** By reading, and with the review's scripts of L5, L6 and L8 to L11, which hold. Nothing was found.
