# L6: `restart` gave wrong files with code 0, or deleted a file that was older than the job

**How it showed.** Three ways. A folder that was not mounted at the first try had its records skipped and cut off, so the second try doubled every log.
The first set was published with output on another file system unsynced. And after a power cut had lost a rename and the creation that followed it,
the rollback deleted the user's own file, taking it for the new one.

**Cause.** The rollback took whatever was missing for a command's work. A set synced only the file systems in its earlier log. And the log assumed
that only its last request could lack its effect, which held only on the log's own file system.

**Fix.**
- A dry run goes through the logs first, over a map of the names that would change (`files/src/service/undo/dry_run.rs`). It wants every folder,
  old file, open file, mount, kept copy and byte, and the job's right to each. Only then does anything change, the folder's owner included.
- After each command the launcher notes which logged paths have gone or shrunk (`undo/gone.rs`). Those alone are excused, and what the job made after the set.
- A set syncs each changed file, every file system that the job may write to, and stdout.
- The folder in which a name has come or gone is synced before the next request is logged, also across logs and launchers.

**Tests.** `tests/bugs/power/restart-skips-undo-log.py`, `archive-first-set-unsynced.py`, `restart-destroys-old-file.py`, `restart-before-mount.py`, and `files/tests/undo_log.rs`,
whose property test also insists that the dry run refuses nothing sound.

**Cost.** One more sync for each name that comes or goes, and a look at each logged path after a command. On a local pool, file calls wait while a set's
files are synced. If a command removed something and the launcher died before it ended, the user must put something in its place. The log's format changed.

**Not taken.** Excusing all that is missing once any command has run: one `system("date")` would bring the bug back.

**Attacked** only by reading the change, which showed no fault.
