# R110: a job could fail to start just as another pool of the computer was removed

**How it showed.** One undisturbed job of some 200, on a busy computer, ended at once with "cannot read /lib64/ld-linux-x86-64.so.2: Invalid argument".

**Cause.** A sandbox covers every data folder, also those of other pools, and then makes each cover read-only. Removing a folder takes its mounts away in all namespaces.
If that happens during `mount_setattr`, the call gives `EINVAL`, and only `ENOENT` was excused. A loop of that call against `rmdir` gave `EINVAL` in 3 of 400 tries.
That the job met this race is inferred: its message does not name the call.

**Fix.** `EINVAL` is excused too, if the path is gone within 0.2 s (`sandbox/src/mounts.rs`).

**Test.** A unit test there, which is given the error. 200 real sandboxes, each with 100 folders that were being removed, did not meet the race.

**Cost.** A true `EINVAL` is reported 0.2 s later.

**Attacked.** The same message came once more with that fix, at a load of 90. Real sandboxes show that `EINVAL` if the folder is made again, and a slow removal may outlast the 0.2 s.
Excusing it in the call that makes a cover read-only left one failed start in 125, and left a folder uncovered that was renamed away and back meanwhile.

**Second fix.** The remaining call was `move_mount`: a folder that was away at the plan passed for a file, and got a file's cover. Now the other kind is tried then, up to 8 times in turn. A folder that has no cover to make read-only gets a new one.
Two unit tests with real mounts fail without that. 2,161 sandboxes, whose 20 folders were removed and made again every 0, 2 or 20 ms, all started. A folder that stays under another name is still not covered there.

**Attacked again.** By reading, each new path ends with a cover, with a name that is gone, or with a failed start. The two tests are stricter than the one that they replace: any error fails them, and they look through the cover.
