# R110: a job could fail to start just as another pool of the computer was removed

**How it showed.** One undisturbed job of some 200, on a busy computer, ended at once with "cannot read /lib64/ld-linux-x86-64.so.2: Invalid argument".

**Cause.** A sandbox covers every data folder, also those of other pools, and then makes each cover read-only. Removing a folder takes its mounts away in all namespaces.
If that happens during `mount_setattr`, the call gives `EINVAL`, and only `ENOENT` was excused. A loop of that call against `rmdir` gave `EINVAL` in 3 of 400 tries.
That the job met this race is inferred: its message does not name the call.

**Fix.** `EINVAL` is excused too, if the path is gone within 0.2 s (`sandbox/src/mounts.rs`).

**Test.** A unit test there, which is given the error. 200 real sandboxes, each with 100 folders that were being removed, did not meet the race.

**Cost.** A true `EINVAL` is reported 0.2 s later.
