# Q16: archiving reads the disk on the event loop

- **Found by** an independent review of the code.
- **How it shows.** A job has an archive, and a machine's disk reads slowly. That machine may be given up, and its ranks replay.
- **Cause,** by reading. `Task::new` in `agent/src/archiving.rs` calls the blocking `lend` for each copy.
- **Test.** `tests/bugs/operations/archive-pins-on-event-loop.py` is expected to fail.

**Open.**
