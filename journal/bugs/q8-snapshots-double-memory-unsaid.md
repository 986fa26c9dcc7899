# Q8: the first snapshot doubles a machine's memory

- **Found by** independent testing of the system's limits.
- **How it shows.** Ranks use over half of a machine's memory. The first checkpoint copies them, so the machine may run out of memory, without a warning.
- **Cause,** by reading. Placement allows for snapshots only after the first commit (`cluster/placement/hosts.rs`).
- **Test.** `tests/bugs/limits/snapshots-double-memory-unsaid.py` is expected to fail.

**Open.**
