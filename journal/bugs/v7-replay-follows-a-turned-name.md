# V7: a replay followed a link or folder that had changed

- **Found by** a review of the design.
- **How it showed.** After `current` was pointed elsewhere, a child that ran again, or a call without libc, read another old file by that name. The code was 0.
- **Cause.** Only the time of the file at the path's end was looked at.
- **Fix.** For a child, the comparison of [V6](v6-child-sees-newer-files.md), for which `chdir` now counts as a look. A replayed call without libc stops the job if any link or folder on its way has changed since the checkpoint, and the folder above that has too.
- **Test.** `tests/bugs/process/replay-follows-a-turned-name.py`.
- **Cost.** Calls without libc have no record, so they stop needlessly where two nested folders have both gained files.
