# Q3: rank 0's machine keeps 4 MiB for every sender

- **Found by** independent testing of the system's limits.
- **How it shows.** Many ranks send large messages to one rank at once. That rank's machine keeps up to 4 MiB for each sender, whatever its budget, and may run out of memory.
- **Cause,** by reading. Each stream has 4 MiB of credit, and nothing bounds the sum (`channel/inbound.rs`). Inboxes are never spilled.
- **Fix.** Streams draw their credit from [one pool](../credit.md). The root's messages took 62 MiB in place of 734, in one run on a loaded host.
- **Cost.** A gather over a round trip of 2 ms takes about a quarter longer, and more with a small budget.
- **Test.** `tests/bugs/limits/gather-fills-roots-memory.py`. `mpi/small-window-hides-ssend.py` and `process/small-window-hides-owed-messages.py` guard what small windows could break.
