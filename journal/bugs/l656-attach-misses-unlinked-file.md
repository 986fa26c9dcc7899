# L656: `attach` could not find an open file of which a command had removed one name

**How it showed.** Amid random file calls and commands, `attach` refused, since it could not open `d (deleted)`.

**Cause.** After a command the launcher kept only the open files that had no link left. One with another hard link, or with one beside the undo log, was recorded under the name that had gone.

**Fix.** It gets a link among the records, as it does when a rank removes the name (`keep_all_nameless`).

**Test.** `tests/bugs/process/attach-misses-unlinked-file.py`.

**Cost.** After each command, the name of each open file is looked up once more.

**Open.** No such link can be made from another file system than the job directory's. Since the fix of [V63](v61-failed-rename-leaves-a-link.md) the keeper has the file instead (`attach-misses-unlinked-file-elsewhere.py`). If that is lost too, `attach` seeks it in the job's directory, and else refuses and names it (`tests/bugs/power/attach-misses-file-linked-elsewhere.py`, expected to fail).
The name that it must then be linked to ends in ` (deleted)`.

**Rejected.** A copy would part the file from its other name. A search by inode number at `attach` could find a later file that has got the number.
