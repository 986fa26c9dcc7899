# L131: the fix of L111 could leave a name that a command had made, or stop a restart

**How it showed.** By reading, and then in two unit tests. A command's `mkdir lock` was let go while the name was taken, so it got no record. The name was freed and its records were cancelled before the call ran, and `restart` left `lock`.
And after a command had failed to rename a new file over an old one, the rollback removed the old one to put it back. That fails if its owner has changed it since, or if it may not be removed.

**Fix.** A name that a running command may make keeps its records until that command ends, even if it was taken. A command's rename is logged as a new file only if its target is free; a rank's failed rename is retracted anyway.

**Tests.** Those in `files/src/service/undo/made.rs`.

**Attacked** by reading, and by 15 restarts of three ranks whose commands make, rename and append at once. It found nothing: a name is held for as long as any command that has used it runs.

**Cost.** The first name of a file that a command has renamed over another falls under [L120](l120-restart-and-names-not-seen-free.md).
