# J4: `report` writes through a job's link

- **Found by** an independent review of the guards.
- **How it shows.** A job leaves a link named `holdfast-report.html`. `holdfast report` overwrites the file behind it.
- **Cause,** by reading. `cli/src/commands/report.rs` calls `fs::write` on an unchecked path.
- **Test.** `tests/bugs/guards/report-follows-jobs-link.py` is expected to fail.

**Open.**
