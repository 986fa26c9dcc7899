# Q3: rank 0's machine keeps 4 MiB for every sender

- **Found by** independent testing of the system's limits.
- **How it shows.** Many ranks send large messages to one rank at once. That rank's machine keeps up to 4 MiB for each sender, whatever its budget, and may run out of memory.
- **Cause,** by reading. Each stream has 4 MiB of credit, and nothing bounds the sum (`channel/inbound.rs`). Inboxes are never spilled.
- **Test.** `tests/bugs/limits/gather-fills-roots-memory.py` is expected to fail.

**Open.**
