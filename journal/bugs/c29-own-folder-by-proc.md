# C29: a file that is named through `/proc/self/cwd` is unprotected

**Found by** independent testing of the clients.

**How it shows.** A rank appends to `/proc/self/cwd/log` and is lost. Its replay appends again: 11,650 bytes for 6,000 after 25 losses, with code 0 and no warning. With no fault, a read by that name misses what the rank has just flushed.

**Cause.** `Places::of` in `crates/intercept/src/files/places.rs` takes all of `/proc` for the machine's, and `is_harmless` all of `/proc/self`, though `cwd` and `root` there lead to the job's files.

**Fix.** `Name::past_own_links` takes `/proc/self/cwd` and `/proc/self/root` off a name before its place is decided, also under `thread-self` and the process's id. A call on the link itself stays the kernel's.
`/proc/thread-self/fd` counts like `/proc/self/fd`. It costs one comparison for each name.

**Test.** `tests/bugs/mpi/own-folder-by-proc.py`.
