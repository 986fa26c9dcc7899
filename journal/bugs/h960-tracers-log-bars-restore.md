# H960: a tracer's log counts as an input, and bars every move and restore

- **Found by** independent testing of recovery, drains and coordinators.
- **How it shows.** A rank opens a tracer's log for appending without libc, as the documents allow and as Holdfast's own message advises. After one drain or loss no machine can run the rank, since "its log is not the one that rank 1 has read". The job goes back and forth between `paused` and `resumed` for good.
- **Cause.** `name_read_by` in `files/src/service/system_calls.rs` gives any open as a read, also `O_WRONLY | O_APPEND`. So `note_read` in `rank_supervisor/looks.rs` has the rank record the log as an installed file, whose contents have changed by the next restore.
- **Fix.** A rank's own open without libc that only appends is noted as no input (`only_appends`).
- **Test.** `tests/bugs/histories/tracers-log-bars-restore.py`.
