# I2: on glibc 2.43 a rank with a thread crashed at every checkpoint

**Found** by independent testing of replay and process images.

**How it showed.** Nothing was ever saved. The job replayed again and again, or ended with 139.

**Cause.** The new glibc guards stacks by `MADV_GUARD_INSTALL`. The kernel calls such a page swapped, and its mapping is readable,
so the snapshot loaded from it.

**Fix.** A swapped page is first tried through `/proc/self/mem`. One that cannot be read is saved as a region without access, so the
format is as before, and the guard works under any kernel. The page map's own bit for guards was not used, since Linux 6.13 lacks it.

**Test.** `tests/bugs/process/guard-region-crashes-checkpoint.py`.

**Cost.** One system call for each swapped page. After a restore `MADV_GUARD_REMOVE` no longer lifts the guard, but `mprotect` does.
Guards in shared mappings, and in files that are saved whole, are not handled.
