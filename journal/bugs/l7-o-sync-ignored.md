# L7: a program's `O_SYNC` and `syncfs` succeeded and synced nothing

**How it showed.** A real cut lost writes that the program had been told were durable.

**Cause.** The flags were dropped, and `syncfs` went to the descriptor's placeholder.

**Fix.** A write under `O_SYNC`, `O_DSYNC`, `RWF_SYNC` or `RWF_DSYNC` is followed by an `fsync` at the launcher. `sync` and `syncfs` are a request, for which the
launcher fetches the other ranks' writes and syncs all that the job has changed.

**Test.** `tests/bugs/power/o-sync-ignored.py`.

**Cost.** Such writes wait for the launcher and its disk. The file protocol has one more request.

**Attacked** with a file that the ranks had not written: [L71](l71-syncfs-misses-other-files.md). By reading, these hold: `fdatasync`, `aio_fsync`, an `fsync` of a folder or of another rank's writes,
and direct writes. `sync_file_range` fails, and so promises nothing.
