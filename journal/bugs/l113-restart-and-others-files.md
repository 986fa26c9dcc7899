# L113: `restart` failed for good on another user's file

**How it showed.** An unprivileged job wrote a file that its owner had shared, or its command tried in vain to write one. Every `restart` stopped in mid-rollback with "Operation not permitted".

**Cause.** The rollback always set the old mode, which only the owner may. A command's open was logged although it had to fail.

**Fix.** A mode that the user may not set is left, since the job cannot have changed it. A file that the user may not write is not saved for a command.

**Test.** `tests/bugs/security/restart-others-files.py`.

**Attacked** with [L110](l110-restart-undoes-users-edits.md)'s series, in which an unprivileged job takes away and gives back its own permission between writes. Every rollback finished, and no file was left unsaved.
