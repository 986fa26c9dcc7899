# J13: `use` leaves the folder of jobs open

- **Found by** an independent review of the guards.
- **How it shows.** `holdfast use` makes its folder under a umask of 002. Your group can change which pool gets your next job.
- **Cause,** by reading. `cli/src/commands/current_pool.rs` does not call `make_private`.
- **Test.** `tests/bugs/guards/use-leaves-folder-of-jobs-open.py` is expected to fail.

**Open.**
