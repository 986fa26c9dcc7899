# A191: `restart` keeps an update that leaves a touched file's time alone

- **Found by** review of the fix of A182.
- **How it showed.** As [A182](a182-restart-keeps-update-with-old-time.md), if the file's time has changed since the log saved it, as by an earlier command's `touch`.
- **Cause.** The saved checksums are compared only under the time that they were saved with. Otherwise a user's edit between two commands would count as the job's.
- **Open,** and not tried. `before_update` could take a digest at every first open, as it does for `touch`.
- **Test.** `tests/bugs/operations/restart-keeps-update-after-touch.sh`.
