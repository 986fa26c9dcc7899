# R433: a look at a tracer's log still bars every restore

- **Found by** independent testing of the fix of H960.
- **How it shows.** A rank appends to a log in `HOLDFAST_LOCAL_PATHS` without libc, but first calls `access` or `stat` on it, or opens it with `O_RDWR | O_APPEND`. After one loss the job is paused for good, since "its log is not the one that rank 1 has read".
- **Cause.** `only_appends` in `files/src/service/system_calls.rs` excuses one kind of call, and not the file. `note_read` records any other as a use of an installed file.
- **Test.** `tests/bugs/process/look-at-tracers-log-bars-restore.py`.

Open.
