# I12: on glibc 2.28 the job's folders looked empty

**Found** by independent testing on other systems' libraries.

**How it showed.** `glob` found none of four parts, and the job gave the sum 0 for 10, with code 0.

**Cause.** glibc exports `getdents64` only from 2.30, and the missing name was passed over. `readdir` still called the function
inside libc, which asked the kernel about our stand-in descriptor.

**Fix.** `listing.rs` finds the function as the one that `readdir` calls and that loads that call's number. If there is none,
the rank stops and names it. Replacing `readdir` instead would need the layout of `DIR`, so that was not tried.

**Test.** `tests/bugs/process/folders-look-empty-on-glibc-2.28.py`, with conda-forge's 2.28.

**Cost.** It depends on the shape of code in two old versions. 2.29 was not run.
