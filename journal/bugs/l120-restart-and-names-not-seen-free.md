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

**Edits while a command or child had the file** passed for the job's too, since its stamp was taken at their end. Now it is the last time that [the watcher](../proven-appends.md) has proven:
nobody else had opened the file for writing by then. Without a proof the stamp stays as it was, so any change costs a copy. That is so on a network file system,
for what a child writes through its rank's descriptor, and for a file that was there before the command, unless that appends ([A143](a143-watchers-lease-fails-readers.md)). A file that the restart only removes is kept by a link, which takes no room.
Each such open costs two more questions to the watcher. The test is `restart-copies-edits-amid-a-command.py`.

**What a wrapper script did after its program** was not undone, though the restart said so: the program read the next month's input. From the program's end or crash on, the script now counts as a command.
What it did before stays, since no restart repeats that. With an archive, each of its changes waits for the launcher. The test is `restart-undoes-rest-of-script.py`.

**Limits.** Times tell no edit apart that comes within one tick of the file system's clock after the job's own write.

**Attacked.** By reading, and with the review's scripts of L5, L6 and L8 to L11, which hold. Nothing was found.
